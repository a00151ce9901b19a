# A vault that keeps its first line, and loses its first two pages, is not mended
Kind: lost shares; the fix L738 is incomplete
Takes: a running operator's `keys.vault` has zeros from byte 512 to 8,192, or is cut within its first page (`--cut`); then `splitkey restart`
Breaks: B17; CHANGELOG.md ("A running operator mends a damaged vault from memory")
Seen: 2 of 2 runs, one with `--cut`; control 0 of 1

The restart ended the worker that had the only good copy. Each new worker died with "keys.vault: it is damaged", and `splitkey backup` failed.
Worse damage is mended: zeros from byte 0, or an empty file. A restart also survived a cut at 4,096 bytes or at the half, a zeroed second page, and garbage at the end.

Cause, by reading: `Paged.isDamaged` (internal/base/vault/readback.go) finds the first line, and neither the header page nor the mark as saved. So it takes the file for another vault, and leaves it alone.

Fix to try: count a file as another vault only if it is a whole one. In any case, refuse a restart while the vault on disk does not open.
