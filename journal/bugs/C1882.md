# C1882: a pass of v0.3.0 is not seconded if a member has died before the upgrade

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by** the author of the fix for [C1881](C1881.md), as what that fix leaves.

**How it shows.** Three members pass an import on v0.3.0, and one dies before the other two upgrade. The fourth has missed the check, and never takes their word. It is the same if one of the two stays on v0.3.0, and only the other's verdict is firm.

**Why no safe fix exists.** The three have the same vaults, hear the same, and see the same votes on the chain as if the dead member had seen the old client, and those votes were that client's. To pass the key then is [S1621](S1621.md): the model's controls `trustsUpgraded` and `secondedBy2f` sign beside it.

**Test.** Expected to fail: `TestAMemberJoinsTwoThatV030HasPassedBesideOneThatDiedBeforeTheUpgrade`.

**After the retirement.** It stays, and is wider than its title. v0.3.1 stores no firm pass either, and [takes denials](S961.md), so its passes need seconding as v0.3.0's do. Nothing can be deleted: stored passes of both must open, and peers on v0.3.1 give such verdicts.
To call a stored pass firm would be the control `trustsUpgraded`. The backup that the status now asks for after a pass removes the case of a restored member, but not that of one which has missed the check.
