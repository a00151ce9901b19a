# A key that one pool has stopped can never be imported at the same operators by another pool
Kind: broken promise
Takes: plain use: an imported key goes from one pool to another, and a member of its old committee is in the new one
Breaks: P54; `splitkey pool stop --help`: it "releases each key's claim, so that another pool can import it"; the same advice in docs/troubleshooting.md#imports-and-claims
Seen: 3 of 3 runs with four shared operators, and 1 of 1 with one; control 0 of 1

The first pool says that all shares are erased. The second pool's import pays for three transactions, takes the claim, and fails: "we serve this key as another validator". `splitkey validators` no longer lists the key. The advice to repeat the command never works, even after `serve --stop` of the first pool and a restart. Meanwhile the validator is offline, and the first pool cannot take it back. No page says that the old members must be left out, and a pool with only those operators cannot run the key at all.

Cause: the vault never forgets a validator that has left (sharedb/departed.go), and `Contents.CheckFits` refuses each known key under another validator id, even if its newest certificate is a stop. Read.

Fix to try: let an import follow a final stop, with the stop's watermark as its floor. Or refuse before the claim, name the operators to leave out, and say so in the help of `pool stop`.
