# M14: An absence over an epoch's edge costs that epoch, and without finality it costs until a person vouches

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** An absence over an epoch's edge costs that epoch, and without finality it costs until a person vouches. Two pauses of 3 s do it, or one restart beside a dead member. It adds up: churn.yaml landed 97.76% of its possible duties on seed 910020. Breaks P4, and P9 and P25 of [the promises](../evidence/promises.md).

**Cause.** A member that starts in an epoch cannot know what it signed there, since any disk may be old. So it waits for 2f + 1 reports or confirmations, which a committee with one more member away cannot give, or for finality.

**Lead.** No rule cures it in general while any disk may be old, and six obvious cures slash: see [the search of recovery's rules](../evidence/recovery-rules.md). That includes "a pause is no start".
A *forecast* is safe in the search, and took these six cases from 41 to 71% to all, with each run's first epoch exempted by hand. A trial patch without that exemption loses slot 0. It also loses a slot when finality resumes, and it failed 7 of 81 fault scenarios, which nobody has traced.
`scenarios/costs/` has the cases by which to price a cure. The lock-out need not end when the silent members return, although the status asks for them.

**Tests.** Marked as expected to fail: six cases of `TestTheBriefsShareOfDutiesLands`, and `TestFoundScenariosLandTheBriefsShare` (`internal/lab/virtual`).
`scenarios/found/long-spell-without-finality.yaml` is the same at size. No test runs it, since it had not ended after five minutes of one core in virtual time.
