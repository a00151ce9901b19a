# S27: once the lost witnesses are retired, a key that only they know can be imported again

**Status.** Fixed. By reading, c99aaf23 had this too.

**How it showed.** A key was imported to the four witnesses. They went out of reach, and the pool's folder went back to before the import. The guardian took over, and retired three of them.
`pool import` then gave the key a second committee, with no warning. It did the same when the retired witnesses were truly dead, and the key was with later witnesses that only unseen entries had named.

**Cause.** [The gate's third rule](../decisions/takeover-gate.md) takes a retirement as the guardian's word that a witness has nothing to tell. And it waits only for witnesses that an entry in reach has named.
The second committee's doppelganger check stops it only if the first attests meanwhile.

**Fix.** A retirement no longer stands for an answer: see [the gate](../decisions/takeover-gate.md#unseen-entries). Before it refuses, a command calls the retired witnesses too.
A command sees just the same if the silent operators are dead and never had the key. So the owner can answer for named keys, with `--risk-slashing`.

**Cost.** A pool whose witnesses are lost for good needs that flag for every import, and such an import waits for the calls to the dead. The folder has a new file, so that witnesses which were heard may leave.

**Tests.** `TestAKeyOfRetiredWitnessesGetsNoSecondCommittee`, `TestAKeyOfWitnessesThatOnlyUnseenEntriesNameGetsNoSecondCommittee`, `TestRetiredWitnessesThatAreBackShowWhatWasDropped`, `TestWitnessesThatWereHeardMayLeave`, `TestAHearingCountsOnlyWithItsDroppedEntries`, a mutant, and `unseen.pml`.

**Attacked.** By running: a forged hearing ([S38](S38.md)) and witnesses that had lost their logs ([S39](S39.md)) each got round the fix. An offline guardian was not told of the flag ([W48](W48.md)).
