# After an exchange, v0.3.0 writes a second deposit for the same batch

By an outside tester, at 5e18a23a.

**Trigger.** A delegated batch of one validator exchanges a dead member, and gets its deposit. The member comes back. Before any `pool discard`, v0.3.0 repeats `pool create --batch` in that folder, as a script with the old program's path would. No guardian is needed.

**What happens.** v0.3.0 opens the folder, makes the outranked try too, exits 0, and lists a second file with `"new": true`. One ordered validator has deposits for two keys, 64 ETH in all. Both keys are sound.

**Promise.** docs/automation.md: "The earlier one gets no deposit". `pool plan --help`: a batch is made only once. docs/operator.md#upgrade: a release works beside the one before it, and refuses files that it does not know. That page allows an *operator* to go back only if `records:` are the same, and they differ by `epilogue`. The changelog's upgrade steps do not tell a pool to stop using v0.3.0, and nothing refuses it.

**Cause (read).** The first try stays open in the log and noted as ordered here. Only the present `isOutranked` holds it back. A folder on v0.3.0 that shares the store should do the same; that was not run. To fix it, make v0.3.0 refuse the folder and the store once a second try is ordered, or drop the first try's note once its rival's switch is final. At least say in the changelog that all of a pool's programs must be upgraded first.

**Repeats.** 2 of 2. **Control:** the present programs repeat the command, and there is one deposit. **v0.3.0** alone orders no second try, so this came with 37c0e052.
