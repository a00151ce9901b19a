# S1620: two members on v0.3.0 overruled members that had seen an import's old client

**Status.** Fixed for each member that has the sighting. [S1621](S1621.md) is the rest.

**Found by.** An outside tester, on real processes, with the script old-members-overrule-a-sighting.

**How it showed.** Finality stopped for six epochs after an import's switch. Two upgraded members then saw the old client, and refused the key. Two on v0.3.0 passed it, the first two took their word, and the validator voted twice.

**Cause.** The vote was late enough to be the committee's own, and f + 1 verdicts overruled such a sighting. One of those is honest, but v0.3.0 honestly forgives that vote: [S1347](S1347.md).

**Fix.** A member with a sighting had no part in that vote. If the vote was the committee's, 2f + 1 others have passed the key. So only that many verdicts overrule it, from any release. A member with no sighting, such as one that has just restarted, still takes f + 1.

**Cost.** A member that has taken its committee's vote for a stranger's needs the verdicts of 2f + 1 others. If a signer of that vote dies first, or withholds its verdict, a committee of 4 can wait for that member or a second import.

**Test.** `TestOnlyMembersThatCanHaveCastAVoteOverruleItsSighting`, the control `fewOverrule` in `model/chainlog/overrulings.go`, and the mutant `import-sighting-falls-to-2f-verdicts`.
