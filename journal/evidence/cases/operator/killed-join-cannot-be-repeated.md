# A `join` that is killed between the vault and the record fails at every repeat
Kind: broken promise
Takes: a kill or a power cut in a window of milliseconds
Breaks: P134; `splitkey join --help`: "If join is interrupted, run it again"
Seen: 2 of 2 runs; control 0 of 1

Each repeat exits 1 with "cannot read the operator record". The error names the way out, `splitkey record`, so this stops only a script. `init` recovers from the same kill by itself.

Cause: `operatorFor` takes a folder with a vault for a whole one. It lacks the step of `madeAlready` that writes the record from the vault. Read.

Fix to try: share that step. The script needs strace.
