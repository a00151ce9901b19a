# J11: The histories' judge fails a command that has said to move a damaged store away

**Status.** Fixed. **Found by** the sweep of 10,000 drawn histories, in 2,004,931.

**How it showed.** The faults had ended, and the staker's vouch was decided. It then met old damage in the store, and said to move that away and go on. The judge said "the log decides nothing".

**Cause.** The history moved the store away, but judged the first command, and ran no other.

**Fix.** Once the faults have ended, a command that fails so is run once more, and that run is judged. It takes an error that names this remedy, about the very store that the history has damaged. At first any damaged store would do, which a second reader found too loose.

**Tests.** `go test ./internal/lab/histories -run '^TestHistories$' -histories 1 -seed 2004931`.
