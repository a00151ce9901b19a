# Settings and versions

**2027-01-04 · commit 0ef1bd9 · holds, except that [formats](formats.md) replaced the gob encoding and the versions described here**

**Result:** One table gives every setting a flag, a variable and a key in the file, all read by one decoder. A look at each format found two whose version was stale or missing.

**The problem.** One setting had a flag, one had a variable, and the rest were in the file only.

| Option | |
|---|---|
| A library such as Viper | More code to audit than all of our configuration. Not built |
| A typed flag for each setting | Two parsers for each value, which can disagree. Not built |
| **A table of names; flags and variables become YAML nodes, and go through the file's decoder** | Chosen. A test sets each setting in all three places and compares, and fails for a key that the table or the runbook lacks |

An unknown key in the file is an error, but an unknown `SPLITKEY_` variable is not: Kubernetes makes up such names for a service called splitkey.
The devnet drops all such variables, so that what a person has exported does not reach its operators.

**What a look at each format found.**

- Frames had gained two fields, and the links still said version 2. Old and new operators would have linked, and then misread each other's low watermarks. The version was raised to 3 (and to 4 in `4846cf0`), and a test ties sample frames to the number.
- The share database had no version but its vault's. It was a gob, and gob silently drops unknown fields, so an older release would have forgotten them at its next save. The share database got a version of its own.
- The slashing store's format had not changed. The store, the vault, the pool's requests and all signed files already refused another version by name.

**Logs.** Every DKG warned of refused connections, since some members learn of the others first. That line is now for debugging only. A test requires that there is no log line at all from a healthy operator at work.
