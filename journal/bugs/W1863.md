# W1863: some flags refused a bad value with exit code 1, and not 64

**Status.** Fixed. Found by an outside tester. Case: bad-number-exits-one.

**How it showed.** `status --slot`, `status --validator` and `run --pool-log-mib` answered a bad number with `failed`.

**Cause.** They were texts to the flag library, and were read only once the command ran. So was each other flag for a setting.

**Fix.** Each is checked as the command line is read. A setting that is well formed, and wrong beside the others, still gives `failed`.

**Cost.** None.

**Test.** `TestABadValueOfAFlagIsARefusedCommandLine`.
