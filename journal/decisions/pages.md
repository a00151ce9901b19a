# The status page and the report

**2027-01-04 · commit f97f02a · holds**

**Result:** The status page and the devnet's report use no framework, and their size is bounded. At 30,013 seats the status page is drawn in 216 ms, and a report of a million duties is under 300 kB.

An operator wants to know at a glance why a duty was missed, and whose fault it was. A reader of a devnet run wants the same of a
whole network. Both pages must stay quick at 30,000 seats and a million duties. The status page is also served by the process
that holds the shares, and shows text that peers and beacon nodes choose.

## Choices

No rival was built for these; they were settled by argument, and then measured.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to draw the status | four small modules and one of helpers, 24 kB | a framework and a chart library | they would need a build step, and be more code to audit than the page |
| How it stays small | the operator sends counts and the worst few | a row for each validator, in a virtual list | nobody reads 30,000 rows; one validator is found by its index |
| How it stays fresh | polling | server-sent events | the operator keeps no state for a reader, and does no work without one |
| How it updates | patch what differs | replace each part | replacing would drop the focus and the selection at each answer |
| Hostile text | text nodes only, under a policy with Trusted Types | escaping | there is no escaping to forget |
| The report | SVG drawn in Go, into a fixed number of buckets | the data and a script | its size does not depend on the run, and it opens anywhere |
| The browser test | DevTools on a pipe, some 100 lines | chromedp or Playwright | it needs few commands, and adds no module and no Node.js |

Charts are SVG with lengths in percent and no `viewBox`, so their labels keep their size on a phone.

## Measured

whale.yaml with the dealer, 12 slots, and operator 4 killed at slot 6. The page was that of the operator with 30,013 seats, pinned to two cores
of a machine that was busy with other work. 4,255 of its validators had stopped, and 17,679 were one failure from it.

| | |
|---|---|
| First drawn | 216 ms after navigation |
| Elements in the page | 491; at 221 seats, 443 to 610 |
| An overview | 27 kB; median 24 ms, slowest 42 ms, of 24 |
| The browser's CPU, asking once a second | 12 ms a second |

An overview each second costs the operator 24 ms a second, which is too much. The page now asks six times a slot, which on Ethereum halves it.

| Report of | Size |
|---|---|
| that run, 12,012 duties | 34 kB |
| storm.yaml, 40,032 duties | 50 kB |
| a made-up run of 1,000,000 duties, 2,001 slots and 20,000 faults | under 300 kB, which a test checks; 0.4 s with the making up |

No report has been drawn from a real run of million.yaml.

## What looking showed

Both pages were looked at in Chromium, 375 and 1,280 pixels wide, light and dark, with a Byzantine member, dead peers and a beacon node down. No other
browser, and no screen reader, has been tried. None of these had made a test fail:

- **The wrong culprit.** Under "Cannot sign: no beacon node" stood "operator-3 lying". Both were true, but together they blamed a peer for our own fault. That message now names nobody else.
- **A flattering figure.** The whale, which sits in 94% of the committees, showed 39 misses in a slot where the chain lacked 151 attestations. A member that is not a collector signs, and never learns what came of it.
  "Duties done" became "Duties with our part done", and the count of stopped validators went into the verdict.
- **A buried number.** A storm report was green, with "the chain slashed 23" in small print. Those validators had more than f Byzantine members, so the verdict was right, but the verdict now mentions them itself.
- **A page that jumped.** The timeline's height goes with the committee's size, and moved the lists below it in every slot. The timeline now has a column of its own.
- **"stoppe / d"** on a phone. The test now looks for labels that break in two.

## The tests

`e2e/pages_test.go` kills the members of a real committee one by one under an open page; audits a real run, and then the same record with its submissions
removed; and serves the longest lists with markup for names. Each page is inspected at 360 and 1,280 pixels, light and dark, for overflow, contrast,
controls without a name, exceptions, and loads from elsewhere. The three take about 20 s on two busy cores.

The tests found a crash on a duty with no steps, and a header too wide for a phone once slots have eight digits. Five planted bugs each made them fail:
no policy, a style sheet from elsewhere, faint text, a slider without a name, and the broken label.
