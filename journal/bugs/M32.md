# M32: A port that shuts is noticed only after five to ten minutes

**Status.** Fixed.

**How it showed.** A member's port shut, and a fellow member came back behind NAT. The two had no link until the next test of the port. Breaks P4 and P63 of [the promises](../evidence/promises.md).

**Cause.** An operator whose port is open keeps no lines, and tested its port again only by the clock.

**Fix.** From the third dial in a row that brings no link to a fellow member, the next test is brought forward. A refused connection does not count: that peer's process is down.
Such a test often meets an outage. So after a port that was open has failed one, the next comes within seconds, and then ever later.

**Cost.** While a fellow member is silent, an operator tests its port every 30 to 60 s, and opens its lines for that. A port that shuts while all links hold is still noticed only by the clock, and a pool's command cannot call until then.

**Tests.** `TestAPortThatShutsIsNoticedOnceALinkFails` (`internal/lab/virtual`), `TestAPortThatWasShutBrieflyIsSoonFoundOpenAgain` (`internal/base/relay`).

**Attacked.** By reading, which found nothing. With a line of the fix taken out, its test fails.
