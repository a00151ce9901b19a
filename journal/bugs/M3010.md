# M3010: the absence rule took slow nodes, slow links and a blip for an absence

**Status.** Fixed before any release. [The absence rule](../decisions/one-absence.md) had brought it.

**Found by** an outside tester (a model), in virtual time and on real processes.

| How it showed | Duties landed | On v0.4.0 |
|---|---|---|
| One member is dead, and the others' nodes answer 2.3 s late in an epoch's first slot | 39 of 72 | 72 |
| They do so in each slot | 20 of 160 | 160 |
| One member is dead, and another has a round trip of 2.1 s | 24 of 160 | 146 |
| Two members lose their uplinks for 3 s over an epoch's start, without finality | 119 of 216 | 215 |
| Under Izar, two lose their links for 3 s in mid-epoch | 10 of 24 blocks | 23 |

**Cause.** Any contact that was two seconds late was a start, and with no node an absence.

**Fix.** A contact that comes within its own slot is no start. The process only sits that slot out, and not even that if 2f members have answered in time. The two seconds begin after the last contact's round trip. A copy has then had one slot, in which it can use no lane's leaf. The model found a hole in that form: two processes that are heard by turns both keep a leaf. So a second late contact within two slots is a start, as is one that soon after a start. It found a second: the note of such a slot binds no copy from the slot before, so it keeps no leaf through a stall. Its controls are `signsLate`, `lateForTwoSlots`, `takeTurns` and `notesWhenLate`.

The tester then found that the slot to sit out went by our wall clock, and outlived a start. One late contact while that clock was an hour ahead so stopped the member for an hour. A start now lowers it: `TestALateContactUnderAClockThatIsAheadClosesNoLaterSlot`.

**Cost.** A copy can now plan an epoch unnoticed, if the whole failover and its end fit between the start of the slot before and the end of that epoch's first. That is in [S3003](S3003.md).

**Test.** `TestSlowNodesSlowLinksAndBriefCutsAreNoAbsence`.
