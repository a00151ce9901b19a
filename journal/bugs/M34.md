# M34: A line whose route grows longer stays slow for as long as it lasts

**Status.** Fixed. It came with the window of [M3](M3.md), and was never released.

**How it showed.** A hidden operator's round trip to its two relays grew from 20 to 260 ms. A block of 2 MB then took 42 to 50 s to reach six members, each time. Before the window it took 2 to 4 s. Breaks P4 and P63 of [the promises](../evidence/promises.md).

**Cause.** A mark was late if it took 200 ms longer than the quickest that the line had ever had. So every mark was late, and the window stayed at its least.

**Fix.** A mark with no other ahead of it shows how long the way takes, and raises the quickest time to within 100 ms of its own. The least window is one mark's work, so there every mark goes alone. That block takes 2 to 3 s.

**Cost.** With forty operators that flood one relay, a vote takes up to 0.7 s, where it took up to 0.5. With twelve it takes what it did.

**Tests.** `TestALineWhoseRouteGrowsLongerKeepsItsWindow` (`internal/base/relay`), and the mutant `window-keeps-the-old-route`.

**Attacked.** By running, and nothing was found. A lone mark can raise the quickest time again and again, so a lasting flood might pass for a longer route.
With forty senders the worst vote of each 10 s stayed at 0.6 s for 50 s. With twelve relays' windows on one thin downlink it stayed at about a second for 100 s. Both runs had the fixes of [M35](M35.md) and [C27](C27.md).
With the fix taken out its test fails, and a tunnel on the slow line can give up.
