# C1881: beside a dead member, a restored one never joined an import that v0.3.0 had passed

**Status.** Fixed, but for [C1882](C1882.md). The fix of [S1621](S1621.md) had caused it. Case: verdict-of-v030-strands-an-import.

**Found by** an outside tester.

**How it showed.** One member ran v0.3.0 during an import's check, and upgraded later. Then a second died, and a third came back from its backup of the check. The key cast no vote for 15 epochs, and the dead member could not be replaced.

**Cause.** A member that has missed the check needs f + 1 firm verdicts, or 2f + 1 of any kind. A pass of v0.3.0 never became firm.

**Fix.** An upgraded member with such a pass asks its peers for their verdicts. Once 2f others have passed the key, its pass is *seconded*, and its verdict is firm. So many can sign whatever another has seen, so this passes no key that the rule of 2f + 1 verdicts does not. The model's control is `secondedBy2f`.
It does not know how late its check was, so it names no least source: see [S1720](S1720.md) and [M1893](M1893.md). Its own bound stays, or an upgrade without finality would stop keys that sign.
The case now attests within an epoch, as it is and with `--all-old` and `--down` (one run each).

**Cost.** One optional field in the vault. Until it is seconded, a member sends each peer a count for each such key every four slots.

**Tests.** `TestAMemberJoinsTwoThatV030HasPassedBesideADeadOne`, and the mutant `import-pass-is-seconded-by-few`.
