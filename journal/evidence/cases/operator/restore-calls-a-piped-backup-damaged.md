# `splitkey restore` says that a sound backup is no vault, if it comes through a pipe
Kind: wrong answer
Takes: plain use: `splitkey restore <(gpg -d backup.gpg)`, or any other pipe
Breaks: P147
Seen: 3 of 3 runs; control 0 of 1

The answer is "63: it is not the vault that is needed here: it does not begin as a vault does; if it should be one, restore it from a backup". A person may take the backup for lost. A pipe is the usual way into a read-only container, and passwords may come through one.

Cause: `Restoration.Restore` reads the path twice, with `os.ReadFile` and in `readBackup`. The second read finds nothing. Read. So the bytes that become `keys.vault` are also not the ones that were checked.

Fix to try: read once, and open those bytes.
