# S578: the keeper proves a start after a short-lived copy that its linked peers have not met

**Status.** Fixed by [another design](../decisions/absence.md), which assumes that no copy starts within two seconds of an absence. `TestAKeeperProvesNoStartAfterACopyThatItsLinkedPeersHaveNotMet` passes. The rest of this file is about v0.3.1, which keeps the bug.

**Found by.** The developer who fixed [S577](S577.md).

**How it shows.** A worker is away for under a minute, and is not killed while it hangs. A copy runs into a new epoch. No peer shows that copy, and the worker's start is proven. Only that proof was run; the double vote follows as in [S560](S560.md).

**Cause.** The worker sees just what it would see had no copy run.

**What is fixed.**

- Peers that restart no longer forget the copy, since they keep the tokens on the disk.
- Peers that link late are no longer too late. After an absence, a key gets no plan until 2f of its other members have answered the worker's token. A copy that shows then makes a new start, which is not proven.
- A copy in another place no longer looks like a reboot. A token names its keeper's place, by host name, machine id and path. A keeper that is shown one from elsewhere signs no vote and no handover until 2f + 1 members hold its token, or for 90 s, by when the first stamp has run out.

**What is left.** Each of the first 2f members to answer has lost its tokens, runs v0.3.0 or lies, or has never met a copy that has the same place, as a cloned machine does. Either the worker or the copy must then hold back, and each looks like a case that is promised to sign:

| Who holds back | It looks like | Result |
|---|---|---|
| Neither | | A double vote beside f liars: the control `outlivesWorker` in `model/keeper` |
| The worker, until all members have answered | a crash beside a dead member | Not built. That crash would lock the committee out while the chain does not finalise |
| The copy, by a lease: no unproven start plans an epoch that begins within 5/32 of an epoch, which is a minute on Ethereum | a reboot | Built and taken out. The fault scenario most-clocks-wrong fell from 213 to 130 of 213 duties, and `TestAPoolOfFourWithOneDeadRestartsFromCold` from 32 to 24 of 32 |

**Cost.** The file `peers.tokens`, written at most once a second as peers link, and one more frame for each link. A worker that was away writes no plan while it is cut off. Beside a faulty member, a move or a new container costs 90 s of attestations, and a liar that keeps the old token can make each later reboot cost that too. The status names both waits as `peers_unheard`.

**Tests.** `TestAKeeperProvesNoStartAfterACopyThatNoPeerRemembers`, `TestAWorkerThatWasAwayPlansNothingUntilItHasHeardItsPeers`, `TestAfterAnAbsenceAProofWaitsFor2fMembers`, `TestACopyThatAMemberHasNotMetSignsNoVoteWhileTheFirstStampLasts`, and `model/chainlog/failovers.go`, whose five controls have mutants. That model also shows both cases that are left. `TestAKeeperProvesNoStartAfterACopyThatItsLinkedPeersHaveNotMet` is expected to fail.
