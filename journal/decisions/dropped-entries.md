# A takeover drops entries, and nobody forgets them

**2027-01-05 · commit a8bd0ad · holds**

**Result:** Operators keep the entries that a takeover drops. No command touches a key until the dropped sharings are back in the log, and `pool apply --dropped` puts them there from any folder.
The drawn histories no longer excuse a stopped key after a takeover, nor a key that is lost in the epoch of its proofs. [They pass](../evidence/pool-histories.md#with-no-excuse-for-a-takeover).
The price: two more steps and a file at each operator, and after a takeover one more question to every operator in each command.

[The gate](takeover-gate.md) has since replaced what this page says of the commands, and of appending dropped mandates.

**Problem.** Of 20,000 drawn histories, 8 left a validator stopped after a takeover, whatever was run. `pool apply --dropped` had been mended twice, and the test excused five ways in which it still failed.
All of those have one cause. Members had acted on an entry, and commands went on as if that entry had never been.

Each test is in `internal/pool/coordinator`. The first five were run on `76e97cd`, and the last on the first version of this change.

| Test | Before |
|---|---|
| `TestTheOperatorsKeepTheDroppedEntriesForAFolderThatHasLostThem` | "the status lists no dropped entry"; all four members count as shareless |
| `TestNoKeyIsImportedAgainWhileItsImportIsDropped` | "generation 0 is with [2 4 5 8], and with [1 3 6 7]" |
| `TestADroppedWatermarkComesBackAfterALaterOne` | no member counts as signing |
| `TestADroppedSharingComesBackAfterALaterWatermark` | the same |
| `TestDroppedWitnessesDoNotComeBack` | the command itself brought two dead witnesses back: "too few of the pool's witnesses agree" |
| `TestASecondTakeoverGivesAGenerationBackToItsCertifiedMembers` | the lower of two dropped lists went back into the log, and that one had no certificate |

## Where the dropped entries come from

Only the last option was built.

| Option | |
|---|---|
| Refuse a takeover that drops a sharing | It cannot know: an entry may be decided at operators that do not answer. And a fork has two branches, of which one must go |
| Rebuild the entries from what the members hold | Our first idea. Members erase old certificates, so the generations between would have to be made up. A handover with no certificate is one member's word, and the guardian would sign a list that a liar had chosen |
| **Each operator keeps what is dropped from its log** | Chosen. A dropped entry carries its own proof: the guardian's mandate and the witnesses' votes. Whoever has acted on it has had it, and one copy is enough |

**A wrong guess: "only decided entries matter."** In 2 of 10,000 histories with a takeover, the witnesses had committed to a sharing, and the pool crashed before it heard that. A later writer would have finished the lock, but the takeover forgot it.
Faults then took the old shares. So a witness now keeps its lock on sharings among the dropped entries (`TestASharingThatWasOnlyLockedOutlastsATakeover`, which failed before).

## What commands do meanwhile

| Option | |
|---|---|
| Every command first appends the dropped entries by itself | The owner may have dropped them on purpose, and a guardian at hand would sign their moves again unseen |
| **Commands that touch a key refuse, and name `pool apply --dropped`** | Chosen. They refuse only while that command can append something, so the refusal always ends. Exits, admissions, the vouch and the notices go on |

That keeps a later watermark, a second import and another list out of the log. A command that reaches nobody with the entries can still append one of those. So:

- **After a takeover, a sharing may bring an earlier watermark.** Watermarks rose for two reasons. A member may trust a generation's first one, but no longer does once the log has a takeover. And the hot key must not fill the log, but a sharing takes a mandate.
- **Of two dropped lists for one generation, the one with a certificate goes back.** If the log has the other list, a second takeover drops that too.

## Open moves

**A retirement closes each move that would give its operator a share of another validator.** Before, `TestARetiredNewcomerGetsNoShareByAnEarlierMandate` printed "the retired operator has got a share".
The log could instead refuse such a retirement. But then an open move would keep an operator in the pool against the guardian's order.

**Dealing lost shares again only postpones a move to the next generation.** Before, `TestAnOpenReplacementOutlastsDealingLostSharesAgain` printed "[1 2 3 4] hold the key", with operator 4 retired.
`pool resume` could instead order the replacement again. That takes the guardian once more, and forgets whom the owner had chosen.

`seats.pml` has both rules, and breaks a property without either.

**A wrong guess: "any beginning of the dropped mandates is safe to append."** A change of policy is too late after a takeover's delay, and no mandate after it follows the chain.
So a stop, a move or a standing rule came back without its withdrawal. `pool apply --dropped` now ends those again ([the review](../evidence/pool-second-review.md)).

## The erasure

In 22 of 20,000 histories, a fault took new shares after their proofs, and the old shares were then erased. We count that as lost through a command: the old shares had a threshold until the erasure.
An operator asked for the proofs in one poll, and erased in a later one, up to an epoch later. `TestNoOldShareIsErasedOnAProofThatAFaultHasOutdated` printed "the key is lost".

| Option | |
|---|---|
| Erase some epochs later | Not built. That only moves the gap between the proof and the erasure, and old shares stay longer on the disks |
| **Ask every new member again, and erase as soon as all have answered** | Chosen. The gap is one round trip, and at most two seconds. It costs one more frame each way, and no signature |

No rule can close the gap: a member can lose its disk while its answer travels. The histories' links take no time, so they cannot meet that case.
Without the second answer, `shares.pml` loses a key once several disks may fail in one epoch.

## How often a job is tried

A failed job gets two attempts. It got up to two more if an epoch had ended, and if some other job of its batch had succeeded. So one stalling member of four could use up a single job's attempts.
`TestOneStallingMemberDoesNotUseUpAJobsAttempts` printed "1 of 1 validators are not done".

Now each job is judged alone. It is tried again if a rival has moved its validator on, or if the epoch ended after its sharing was logged. It is given up once over f of its members, or of its former members, have dropped out.
Our first guess was to count every member at fault. But honest members refuse too when the epoch has ended, so that rule would give up in just the case that needs another attempt.
`replace-three-liars.yaml`, for which the old rule was made, passed in one run on a shared machine. `pool replace` took 74 s, where it had taken 82 to 86 s. All 268 seats in committees with at most f faulty members moved.

## Left open

- If every folder and every operator loses the dropped entries, nothing rebuilds them.
- Former members may hand over to two lists, so that neither gets a certificate. That takes a fork, or a command that reaches nobody with the dropped entries. Each member keeps its promise for good, so the key can only exit.
- A copy of the log refuses a takeover that names a witness which that copy has as retired. `pool takeover` avoids each operator that a dropped entry retires, unless too few others answer, or `--witnesses` names it.
  A copy that is caught so stays behind until a takeover with other witnesses, or until its `pool.db`, or its `pools/ID.log`, is deleted.
