# Secrets at rest

**2027-01-04 · commit 375cba2 · holds, but an operator's vault is [now written in part](paged-vault.md)**

**Result:** All of an operator's secrets are in one encrypted file, under one key derived from the password. It opens in 0.89 s, where 300 separate keystores would take over two minutes.

**Problem.** Shares and the identity lay in plain files. The usual remedy is one EIP-2335 keystore for each key, but each takes about 0.5 s to open
(the six vectors: 2.7 s). An operator with 300 seats would need over two minutes of CPU at each start, and start-up time is missed duties. Seats also come
and go while the operator runs, and an erased share must really leave the folder.

**Choice: one file, one derivation.** A vault holds all of an operator's secrets under one AES-256-GCM key, which Argon2id derives once and which stays in memory.
A save writes the whole file anew with a fresh nonce, and renames it into place. We did not build an append-only log: it would save the rewrite, but keep
erased shares until a compaction, and the rewrite is cheap (`BenchmarkSave`, with both fsyncs, on a shared machine, two runs):

| Contents | A save |
|---|---|
| 300 KiB | 2 ms |
| 3 MiB | 10–13 ms |
| 30 MiB | 95–211 ms |

**The derivation** (`BenchmarkOpen`, on one thread and on four):

| Argon2id | To open | |
|---|---|---|
| 64 KiB, 1 pass | 0.1 ms | `Light`: for the lab's random passwords, where 600 operators start at once |
| 64 MiB, 3 passes | 0.22 s, 0.20 s | RFC 9106's second choice; a quarter of the memory of the keystores that stakers have now |
| **256 MiB, 3 passes** | 0.89 s, 0.79 s | `Strong`: as much memory as those keystores |
| 2 GiB, 1 pass | 4.4 s, 5.0 s | RFC 9106's first choice; more than a small operator's machine has free |

We expected four lanes to make four threads much faster. They did not; our guess is that the time goes into getting fresh pages from the kernel.
The memory is handed back at once, since an operator otherwise lives in some 50 MiB. The derivation's cost is written in the file, so it can rise later.

**Telling a wrong password from damage.** An AEAD fails the same way for both, but the remedies differ: try again, or fetch a backup. So the file ends in a plain
SHA-256. If that holds and the AEAD fails, the password is wrong. The first line names the version and the kind (operator, pool, guardian), and the AEAD covers it.

**Passwords** come from a private file, a pipe or the terminal, never from an argument or the environment, which other programs can read. An error about a
password file that does not exist leaves out its name, in case somebody gave the password in its place.

**What it does not do.** Whoever can read the running process, or both the vault and its password file, has the shares. A rename frees the old blocks but does not
overwrite them, so an erased share may linger, encrypted, on the device and in backups.
