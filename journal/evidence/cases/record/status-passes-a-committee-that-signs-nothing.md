# `pool status` says that validators can sign, and exits 0, while they miss every vote beside a dead member and a liar
Kind: wrong answer
Takes: a committee of four with one dead member, and a liar that withholds its partials. One honest member remembers an earlier lie and the other does not, as after `splitkey restart`
Breaks: P114 (`pool status` exits 1 if a validator cannot be shown to sign) and P115
Seen: 2 of 2 runs; control 0 of 1. First in the driver's seed 33, where the page said the same

No vote lands for twelve epochs. Both honest members complain of Dave: Alice calls him lying, and Bob late. Each `pool status` counts all four validators as `brink` ("it can sign"), shows Dave with no trouble, and exits 0. So a liar that one member has caught looks healthier than one that nobody has.

Cause: a member reports a peer as either lying or absent (`Condition`, internal/node/monitor/condition.go), and a remembered lie hides the latest conduct (`peerHistory.conducts`). `findTrouble` (internal/pool/watch/committee.go) holds `said.lying` and `said.absent` against f separately, so one of each is no trouble.

Control: Bob does not restart. Both call Dave lying, and the status says `stopped` and exits 1. If neither has seen a lie, it says `unknown` and exits 1. Only the faulty member's program is changed (`driver/build-liar`).

Fix to try: call a member `absent` if over f peers say either.
