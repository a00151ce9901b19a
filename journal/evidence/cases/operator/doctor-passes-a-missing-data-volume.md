# `doctor` passes a folder whose `data/` links to a disk that is not mounted
Kind: wrong answer
Takes: `data/` as a link to another disk, which is missing after a reboot
Breaks: P141: `doctor` "fails if the next start would"
Seen: 3 of 3 runs; control 0 of 1

`doctor` exits 0, and advises starting the operator. The start fails with "mkdir alice/data: file exists", which does not name the cause either. A dangling `run/` did the same, in one run.

Cause: the rehearsal opens the store with `disk.ReadOnly`, and `exam.disk` and `exam.runFolder` use `os.Stat`. The last two take a dangling link for a folder that the first start will make. Read.

Fix to try: tell a missing name from a dangling link with `os.Lstat`, there and in `disk.OS`.
