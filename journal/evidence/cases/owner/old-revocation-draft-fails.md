# v0.3.0's draft that revokes one key is applied, and called a failure

Kind: wrong answer
Takes: two delegated keys, and a draft of `pool revoke KEY` from before the upgrade. Revocations are meant to be signed long ahead
Breaks: P106 and P151
Seen: 2 of 2 runs, by an outside tester. Control 0 of 1

The key is revoked. But `pool apply`, and each repeat, exits 1: "THE KEY … STILL HAS ITS DELEGATION … run `splitkey pool revoke --all` again". That names the sound key, and the advice would end it for good. The changelog announces this failure only "after `pool revoke --all`".

Cause (read): `Pool.Apply` calls `checkAllRevoked` unless the file has `RevokesSome`, which v0.3.0 never writes.

Fix to try: mark the drafts of `--all` instead, and only warn for a draft with no mark.
