# S27: once the lost witnesses are retired, a key that only they know can be imported again

**Status.** Open. It is what the fix of [S9](S9.md) has left. By reading, c99aaf23 had this too: it waited for no silent witness, retired or not.

**How it showed.** A key was imported to the four witnesses. They went out of reach, and the pool's folder went back to before the import. The guardian took over, and retired three of them.
`pool import` then gave the key a second committee, with no warning. It did the same when the retired witnesses were truly dead, and the key was with later witnesses that only unseen entries had named.

**Cause.** [The gate's third rule](../decisions/takeover-gate.md) takes a retirement as the guardian's word that a witness has nothing to tell. And it waits only for witnesses that an entry in reach has named.
The second committee's doppelganger check stops it only if the first attests meanwhile.

**Fix.** None. A command sees just the same if the silent operators are dead and never had the key, so only never importing after such a takeover closes the first case.
A lead for the second: wait for all but f of the silent operators, and not only for witnesses. That still misses operators that only unseen entries have admitted.

**Cost.** None so far.

**Tests.** Marked as expected to fail: `TestAKeyOfRetiredWitnessesGetsNoSecondCommittee` and `TestAKeyOfWitnessesThatOnlyUnseenEntriesNameGetsNoSecondCommittee` (`internal/pool/coordinator`).
They show the two committees, and run no chain.
