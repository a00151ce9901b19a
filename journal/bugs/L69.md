# L69: a folder that knew of no takeover finished a stop that one had ended, and the shares were erased

**Status.** Fixed. It was what the fix of [L64](L64.md) had left.

**Found by** the developer of L64, by reading. Another showed it with a test.

**How it showed.** A stop was open or logged, and a takeover ended it while its members and witnesses were away. Its owner may then have destroyed the keystore.
Those operators came back while all who knew of the takeover were away. `pool resume` in a folder from before it finished the stop, and all members erased their shares.

**Cause.** The command asked for the keystore only if it knew of a takeover. L55 and L64 each added a way to learn of one, and an old folder with no guardian has none.

**Fix.** Only `pool stop`, which has the keystore, carries out or finishes a stop that has no certificate. So no note is needed for that any more.
No member's rule changes, and the command only refuses more.

**Cost.** `pool resume` fails for such a stop, and names `pool stop`. So does `pool apply`, if the stop is logged. The owner needs `pool stop` in any case, for the history.
The drawn histories had left an open stop to `pool resume`, and the history of leaving 31 then failed on some runs. Their owner now runs `pool stop` there, as the error says.

**Limits.** A thief of the hot key runs no command: see [L70](L70.md).

**Tests.** `TestAFolderThatKnowsOfNoTakeoverFinishesNoStopWithoutTheKeystore`, whose two cases both failed first.

**Attacked** afterwards, with real processes. Beside an open and a logged stop, `pool resume`, `apply`, `refresh --all`, `replace` and `rebalance` finished neither, and both keys went on voting. A third key was still reshared. `pool stop` then finished both, with no guardian.

**Attacked** afterwards, with real processes. With real processes, `pool resume` failed beside an open and a logged stop, `apply`, `refresh --all`, `replace` and `rebalance` finished neither, and both keys voted on. `pool stop` then finished both, with no guardian.
