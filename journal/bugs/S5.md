# S5: `pool import` said "failed", and the committee signed

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** One member dropped out before Commit, or the command was interrupted. An owner who then went back to the old client ran the key twice.

**Cause.** An import is done only once every member holds a share, but a threshold signs. The failure said nothing of that.

**Fix.** For each failed key of which the log has a sharing, the command says that the committee may sign, from which epoch, and what to do. It goes by the log, since another command may have made a certificate that this one lacks.
`pool resume` says it too, and so does a later import that is refused before it begins. A command that is killed can say nothing, so the help has the rule.

**Cost.** The warning also comes for a sharing that never gets a certificate. `pool stop` takes a key back only once it has a certificate and its first epoch has come, and says so until then.

**Tests.** `TestAnImportThatFailsSignsNothingOrSaysSo`, `TestOnlyAnImportThatMaySignSaysSo`, `TestAKeyWhoseImportHasFailedCanBeStopped`.

**Attacked.** The failures of the attacks on [S3](S3.md) all printed the warning, with the first import's epoch. `pool stop` took a key back with one member dead and one still under its check ([M16](M16.md)). Nothing was found.
