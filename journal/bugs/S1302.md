# S1302: upgraded witnesses that had missed a takeover passed restored members on v0.2.0

**Status.** Fixed. No release had it: it came with the fix of [M180](M180.md).

Case: standing-hides-a-takeover

**Found by** a developer, from an outside tester's lead.

**How it showed.** On real processes, the witnesses were cut off during a takeover and a move. The new witnesses went down, and three former members came back from images of v0.2.0. They signed for 2 of 2 moved keys.

**Cause.** A witness took its own keys in use to show that its log is whole. That shows only that its disk is current, and a takeover needs no word of the witnesses.

**Fix.** Before it gives its standing, a witness asks every serving operator, and all but one must show no more than it has. Three operators endorse a takeover, so that hears an honest one beside a liar. The model's control is `standsAlone`.

It misses a takeover whose honest endorsers have all been restored too, if no operator that the witness knows remembers it. The members that then sign are images of v0.2.0, which [S545](S545.md) covers.

**Cost.** With two operators away, an upgraded witness passes no member on v0.2.0, so that part of M180 is open again. While such members ask, it calls each operator at most once in a slot.

**Test.** `TestAWitnessThatMayHaveMissedATakeoverPassesNoOldMember`, and the mutant `standing-beside-a-takeover`.
