# S2181: a migrated pool took `--stopped KEY`, and went on signing with it

**Status.** Fixed. No release has the flag. Found by an outside tester. Case: retirement/late-stopped-is-ignored.

**How it showed.** A restored pool migrates with v0.3.1, or with `--stopped none`. Its guardian then runs `pool migrate --stopped KEY`, which exits 0 and says "The pool is migrated". The manual said that the key's next client can go on. 3 of 3 validators were slashed, on real processes.

**Cause.** Only an opening halts a key, and a repeat never looked at its flags.

**Fix.** Whoever has opened the lane, the command fails unless each named key is halted or has left. It says to keep the other client off, and to run `pool stop` again. The pool still signs until then: only a record could end that, and `pool stop` is that record.

**Test.** `TestAStopThatIsNamedAfterTheMigrationIsNotCalledDone`.
