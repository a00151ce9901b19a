# A rewrite of the vault lays it out by age

**Problem.** [L964](../bugs/L964.md): a copier takes the vault's size, saves follow, and it reads only that many bytes. A rewrite was one sealed change, so a cut copy of it had nothing.

**What is wanted.** For each size n that the file has ever had, its first n bytes hold each share that it held then and still holds, with a form of its validator that is at least as new. A cut file must still not start.

## Options

| Option | Verdict |
|---|---|
| A third version: sealed items, twin pages for secrets, fixed-size seats | Designed, and not built. It needs a third fsync for each erasure, a new crash protocol, and a migration. That migration makes the file longer, so it would itself have cut the copies that span it. v0.3.1 could not read the result |
| Blank pages ahead of the changes | Failed earlier: see the bug |
| Never compact | The file grows by some 16 KiB with each save, for ever |
| **Version 2, rewritten as many changes, by age** | Chosen. No byte of the format changes, nor any step of a save |

We had taken for granted that the fix needs a new version. But a vault of version 2 is a chain of changes that open by themselves, its mark already names the last, and a salvage already stops at a cut. Only the writer had to change. Nor do [flat seats](flat-seats.md) need a format of their own.

## The rule

A *subject* is a peer's record, a pool's mark, or all that the vault has of one key: its entry, pending shares, limits and history. The rewrite reads the old file, change by change.
By the offset at which an old change ended, it writes that change's subjects in their present form, if they fit. If not, it repeats the old change, which cannot have grown, and brings up as many subjects as there is room for.
It keeps no layout in memory, so it works after a restart, and on a file that v0.3.1 has written.

A prefix is thus no state that the whole vault ever had. Each key in it is in a form that it has had, which is what a backup of that time would hold of it. A key's present form takes its members' records with it.
An earlier form loses what has been erased: the secrets of a leanXMSS key, and the sharings of erased shares.

## What failed

The first form repeated old changes word for word. With 1,058 validators that all grow in step, and a rewrite after each resharing, the file had 2.1, 3.1, 4.0 and 4.8 times the size that it needed.
We had guessed that a few bytes of slack would multiply from one old change to the next. They do, but each rewrite uses its slack up, so a layer that is stuck stays stuck.

| Earlier forms keep | Size over need, in seven such rounds |
|---|---|
| everything | 2.1, 3.1, 4.0, 4.8, and so on |
| no sharing of an erased share | 1.0 to 2.1; but with leanXMSS keys 1.9, 2.4, 2.0, 2.9, 3.0, 3.2, 3.4, since such a key needs an entry |
| that, and an entry with no share changes only with its leanXMSS key | 1.0 to 2.1; with those keys 1.6 to 1.8 |

## Checks

`TestACopyOfAnyEarlierSizeHasAllThatWasNotErased` draws lives of 45 saves, with rewrites, restarts and new passwords. It cuts the file at every size that it has had. It passed on 100 seeds (`-vault-lives 100`).
Three mutants are its controls: a rewrite by key, one that ignores the old offsets, and an earlier form that keeps an erased leanXMSS secret. Another test cuts the power before each operation of a rewrite, and fails each.
v0.3.1's code opened the files of 40 such lives as tidy, with the same contents, and appended to them.

## Costs, and what is not covered

- A rewrite reads and decodes the old file, in 31 µs a seat. It costs no duty: duties never wait for the vault.
- A vault may stay at twice the size that it needs, until validators leave or are reshared again. The next rewrite comes at three times that.
- A cut backup of over 504 validators is now restored in part, with a warning. It used to be refused.
- If the old file is damaged or gone, what lay past the damage is written by key. A copy that was sized before both the damage and some later growth may then lack shares.
- The first save of a vault of v0.2.0 or earlier makes it longer, as it always has. A copy that spans that save is lost.
- A newcomer's leanXMSS key lies with its pending share. A copy of that time loses the key once that share is erased.
