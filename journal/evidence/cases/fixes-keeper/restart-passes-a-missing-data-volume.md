# `splitkey restart` takes an operator down if its `data/` links to a missing disk
Kind: missed duties, minor
Takes: `data/` becomes a link that leads nowhere while the operator runs
Breaks: P33. It lies between the fixes of P570 and W587
Seen: 3 of 3 runs; control 0 of 2
v0.3.0: has it too

The restart is accepted. Each new worker dies with "alice/data is a link to ..., which is missing".

Cause (read): `checkFiles` calls `disk.CheckReplaceable` on the store's path, which takes it for a free name.

Fix to try: open `data/` with `disk.ReadOnly` there, which refuses such a link.
