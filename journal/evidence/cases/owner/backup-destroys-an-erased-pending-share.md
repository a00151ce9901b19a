# `splitkey backup` destroys an erased share if the earlier backup was taken during `pool create`

Kind: lost key
Takes: members back up when the status first asks. After a refresh, two of four lose their disks and restore those backups. The other two back up to their usual files
Breaks: B17, P145, and CHANGELOG.md: "`splitkey backup` destroys no erased share"
Seen: 3 of 3 runs, by an outside tester. The two that tried the recovery lost the key. Control 0 of 2

The status asks for a backup as soon as a member has a new key's share, while `pool create` still waits for finality. That backup has the share as pending. The status never asks again once it is certified, so this is the ordinary backup of a prompt operator.

The later `splitkey backup` exits 0, says "KEEP YOUR OTHER BACKUPS", and replaces the file. It leaves neither `FILE.old-…` nor `FILE.new`. No generation then has three shares, and `pool resume` says so. In the control, whose first backups follow the creation, the command refuses, and restoring one more member brings the key back.
The first two runs and the first control used an earlier form of the script, with a dead fourth member.

Cause (read): `Contents.ErasedFrom` in internal/keys/sharedb looks only at the copy's `Validators`, and not at its `Pending`. `outdatesPending` calls the share outdated. So `MayNeedErased` and `keepIfErased` both find nothing. `Fingerprint` is the same for a pending and a certified share of generation 0.

Fix to try: let `ErasedFrom` count each pending share that a later generation has replaced.
