# W107: a full vault advised having all members run, which cannot help

**Status.** Fixed. It came with the fix of [C47](C47.md).

**Found by** a tester of takeovers, with real processes.

**How it showed.** With a capacity of 1, one member was dead through 24 refreshes. The others refused the next, and said to have all members run. The member came back, and they still refused.

**Cause.** A member that has missed the last dealing has no share to prove. Only the resharing that is refused would give it one.

**Fix.** The refusal says to raise the capacity, names the command, and then asks for a resharing among members that all run.

**Cost.** None.

**Limits.** No status names such a vault. The resharing that `pool status` advises fails with the refusal above.

**Tests.** `TestAFullVaultAdvisesWhatHelps`, which failed first. C47's test shows that a higher capacity helps.

**Attacked** at `222388e6`, on real processes. The 25th refresh was refused with the new words. Once the capacity was raised, two refreshes succeeded, and the key went on voting.
