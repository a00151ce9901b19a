# L685: `pool settings apply` ignored an earlier `--from-epoch`

**Status.** Fixed.

Case: settings-apply-ignores-an-earlier-epoch

**Found by.** A tester.

**How it showed.** A file was applied for a distant epoch, and then for a near one. The second run found no change, and the blocks paid the old fee recipient.

**Cause.** Each cell was compared only with the last scheduled policy.

**Fix.** With `--from-epoch`, it is compared with each policy from that epoch on. Without the flag a schedule stays, so that applying a listing changes nothing.

**Cost.** None.

**Test.** `TestSettingsCanBeBroughtForward`.
