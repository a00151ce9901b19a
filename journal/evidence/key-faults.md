# Byzantine members, kills and power cuts in DKGs

**2027-01-04 · commit 90309e4 · holds for that commit. [pool-log](../decisions/pool-log.md) has since replaced the registry, and changed the steps of a DKG**

**Result:** 172 kills and four series of 40 power cuts during DKGs lost no share and wrote no deposit too early. The tests found two bugs, both fixed: a replacement that kept choosing a bad operator, and a validator stuck for ever.

**The problem.** The DKGs were tested in memory, by their author. Somebody who wrote none of them listed what is promised, and held
the records of real processes against each promise. `make key-faults` repeats all but the power cuts.

| Promised | Held against |
|---|---|
| Replacing a dead operator works, costs at most one attestation, and slashes nothing, where at most f members are faulty | every duty and submission of a run |
| Old and new members never both sign for an epoch | every honest partial signature that crossed a link, checked under both generations' share keys |
| Adding validators costs the running ones nothing, and a Byzantine member makes only its own committees fail | the same run |
| An operator back from a backup hears of a change from its peers, and erases its shares | its vault |
| No crash yields a deposit for a key that cannot sign, or loses a share in use; the same command finishes the work | every vault after each crash; in the end all attest and exit |
| The pool and f operators hold fewer than a threshold of shares | all that they received and stored, in memory |

Not put through real crashes: imports, resizing, and committees of 7.

## Replacing an operator among Byzantine members

1,800 validators on 30 operators, in committees of 4 and 7, with slots of 2 s. Operator 1 is dead in 316 of them, and comes back with its old
disk. The Byzantine operators lie in consensus. In DKGs they play one of 15 tricks on each validator (`internal/lab/cheat`), and keep the pool waiting
for a handover or a receipt. One `pool replace` is given, then 450 more validators are planned, made and deposited.

| Byzantine operators | | Moved, of those with at most f faulty | Attestations that they missed | Missed by the other healthy committees | Slashed |
|---|---|---|---|---|---|
| 3 | before the fix below | **263 of 268** | 0 | 0 of 1,445 validators | 14 |
| 3 | after, three runs, the last on 30ed8e8 | 268 of 268 | 0 | 0 of 1,445 | 14, 16, 14 |
| 1 | the same | 301 of 301 | 0 | 0 of 1,484 | 0 |

No honest partial lay outside its generation's epochs. The command took 27 to 40 s, much of it waiting for Byzantine members. Each new validator without a Byzantine member was made, and attested.

**Found: a bad new member blocked a healthy committee.** The pool picked the least loaded operator, and when that one was dead or lying, the replacement
failed, and the next try would pick the same operator. Now the same command passes over new members that were at fault anywhere (8769b2a).

**The slashings** are all of committees with more than f Byzantine members, for which nothing is promised. The test at first allowed none, which was wrong for three Byzantine members that
collude; with one Byzantine member it still allows none. Of the first 14, thirteen had two Byzantine members of four from the start. **One got its second Byzantine member from the replacement.** A pool cannot know every Byzantine member,
but this pool held signed evidence against all three, and nothing yet keeps an operator that is proved to cheat from new seats.

**Beyond f, a failed replacement can do harm.** With one Byzantine member, 15 committees of 4 had both it and the dead operator. In 11 the Byzantine member dealt and then withheld its handover, so the two honest
members stopped signing, and did not start again when the dead one came back: the command must be run again. The Byzantine member had a veto on their duties already.

## Kills

A relay in front of one operator counts the pool's requests and its answers, and SIGKILL falls on each in turn: up to 18 in a creation and 20 in a
replacement. The victim is the pool, a member, the one that leaves, the one that joins, or all at once. The pool is also stopped just short of saving its registry, and its cluster file.
172 kills: no deposit came early, no share was lost, and one more command always finished the work. `make test` has the first two victims.

## Power cuts

Five operators, the pool and a chain each had a one-core machine, with 80 ms round trips and slow disks. The pool created, replaced and refreshed without
pause. The pool was frozen at a random step, sometimes an operator too in the middle of writing its vault, and then the power was cut: 21 times of
all six, 3 of the operators, 3 of the pool and 13 of one operator. The pool's program had two log lines added, by which we timed the cuts. Each disk was read before anything started from it.

| Code | Cuts | Vaults read, with a write half done | Deposits | Resharings | Lost | In the end |
|---|---|---|---|---|---|---|
| 603d076 | 40 | 143, 15 | 19 | 128 | nothing | 19 attest and exit; **a 20th is stuck**, with no deposit |
| the same with no fsync | 3 | 20, 0 | 2 | 2 | **every vault at the first cut**, then the registry and the deposit file | |
| with the fix | 40 | 143, 11 | 24 | 130 | nothing | all attest and exit |
| ea36970 | 40 | 143, 23 | 18 | 67 | nothing | all attest and exit |
| 30ed8e8 | 40 | 143, 21 | 12 | 84 | nothing | all attest and exit |

**Found: a validator stuck for ever.** A cut left the validator certified but with no deposit, and a resharing then went on without one member. A deposit takes all members, so the resharing never counted as
finished, no refresh would touch it, and every later command failed. Now only the deposit waits, and a refresh mends it (8769b2a).

**A wrong alarm.** The checking script first reported 180 losses. It went by the vault to tell whether a newer generation had replaced a share, and an operator that leaves and joins again
no longer lists the generation between. Going by the pool's certificates, the same record has none.

## Can these tests fail?

The test of secrecy looked only for strings that were exactly one secret. Of seven planted leaks it **missed four**: a share inside a longer field, a share in a sentence, a complaint's private key,
and justifications that were not encrypted at all. The test now searches for each true secret in every encoding, decrypts the justifications whose key got out, covers committees of 4 and resizing, and fails on all seven, though on two only because the DKG itself refuses them. The real code leaks nothing to it.

The tests with real processes caught five planted bugs of five: a deposit before all members confirm, erasure before the handover, old shares that sign an epoch too long, a Byzantine member's
signing limit believed, and peers that tell a restored operator nothing.
