# Three flags refuse a bad number with 1, and not 64

**Harm.** Small. A script takes its own typo for a failure of the operator. `status --slot`, `status --validator` and `run --pool-log-mib` exit 1 with `failed`.

**Promise.** P106: the exit code is 64 for a refused command line.

**Cause,** from the messages. These flags are texts to the flag library. `status` passes its two to the running operator, which refuses them. The setting is parsed only after config.yaml has been read.

**Runs.** 2 of 2 at aa96a0e9. The control, with flags that are read at once, passes.
