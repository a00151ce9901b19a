# One seconded pass keeps a returning member from voting until the chain justifies
Kind: missed duties
Takes: one member ran v0.3.0 during an import's check, and has upgraded. Another missed the check, and returns when nothing has been justified for four epochs. Then any one member fails
Breaks: B11, P27, P36, P38. docs/safety.md gives the high bound only to a pass that "rests on a pass of v0.3.0". Here f + 1 members have passed on this release
Seen: 2 of 2 runs. The control and `--finality` pass. A proxy stages the lack of finality
From a fix: yes, 5aacf943. The build of 8bd0b035, shortly before it, passes 2 of 2

The returning member refuses every vote as slashable. With one member dead, the three healthy ones cast no vote. A vouch changes nothing. The keys attest again once the chain justifies.

Cause: a seconded verdict is sent as firm, with `LeastSource = MaxUint64` (sharesync/peers.go). `weigh` in doppelganger/verdicts.go takes the highest least source of all firm verdicts, so this one lifts the bound to four epochs before the present. The bound goes into the vault, and the member then gives it to others as its own. It depends on the verdicts' order: the seconded one must come no later than the second firm one.

Fix to try: leave unknown bounds out where f + 1 verdicts name one. If the chain's source is under the bound, wait for the other members' verdicts, or let later ones lower it.
