# L533: an old draft of the migration erased the last shares of a key

**Status.** Fixed.

Case: migration-draft-erases-last-shares

**Found by** an outside tester.

**How it showed.** A stop of v0.2.0 was left unfinished. The owner drafted the migration with `--finish-stop`, and then lost the keystore. `pool sign` named no key, `pool apply` asked for no keystore, and all members erased their shares of an active validator.

**Cause.** Only the drafting command asked for the keystore ([L175](L175.md)), and an opening never expires.

**Fix.** The command that sends the opening must open those keystores, so `pool apply` takes `--finish-stop`. That holds for drafts of v0.3.0 too. It writes no such opening for another wallet, which could send it at any time. A draft has the old log, and `pool sign` names each key that it erases or halts.

**Cost.** A migration that finishes a stop cannot use `--transactions`. Such a draft is as large as the old log.

**Test.** `TestADraftOfTheMigrationErasesSharesOnlyBesideTheKeystore`.
