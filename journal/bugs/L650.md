# L650: the draft of exits that were to be saved sent them

**Status.** Fixed.

Case: draft-of-saved-exits-sends-them

**Found by.** An outside tester.

**How it showed.** `pool exit --all --save FILE` with no guardian wrote a draft. `pool sign` and `pool apply --yes`, as printed, ended every validator, and wrote no file.

**Cause.** A mandate only lets the members sign. The draft had none of the command's flags, and `pool apply` sent by default.

**Fix.** The draft keeps `--save`, `--save-each` and `--first-index` in an optional field, and `pool apply` follows it unless its own flags say otherwise. A draft without that field is neither sent nor saved until a flag says which. An existing draft with other flags is no longer offered as the one to go on with.

**Cost.** An optional field in the file of mandates, which v0.3.0's `pool sign` keeps. Sending a draft of v0.3.0 takes `--send`. v0.3.0's own `pool apply` ignores the field.

**Test.** `TestAnExitsDraftKeepsItsFlags`.
