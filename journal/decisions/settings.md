# Settings and versions

**The problem.** One setting had a flag, one had a variable, and the rest were in the file only.

| Option | |
|---|---|
| A library such as Viper | More code to audit than all of our configuration. Not built |
| A typed flag for each setting | Two parsers for each value, which can disagree. Not built |
| **A table of names; flags and variables become YAML nodes, and go through the file's decoder** | Chosen. A test sets each setting in all three places and compares, and fails for a key that the table or the runbook lacks |

An unknown key in the file is an error, but an unknown `SPLITKEY_` variable is not: Kubernetes makes up such names for a service called splitkey.
The devnet drops them all, so that what a person has exported does not reach its operators.

**What a look at each format found.**

- Frames had gained two fields, and the links still said version 2. Old and new would have linked, and then misread each other's floors. They say 3 now, and a test ties sample frames to the number.
- The ledger had no version but its vault's. It is a gob, and gob drops unknown fields without a word, so an older release would have forgotten them at its next save. It has its own now.
- The slashing store's format had not changed. It, the vault, the pool's requests and all signed files already refused another version by name.

**Logs.** Every ceremony warned of refused callers, since some members learn of the others first. That line is now for debugging only. A test wants no line at all from a sound operator at work.
