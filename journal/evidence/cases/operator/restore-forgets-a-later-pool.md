# An operator that is restored from before its second pool lacks half its shares, and reports no concern
Kind: wrong answer, and lost data if its advice is followed
Takes: a restore from a backup that is older than a `splitkey serve` or `join`
Breaks: P148, P149, B16; docs/operator.md: "Shares that you got after the backup are gone. The status counts them as `lacking_shares`"
Seen: 3 of 3 runs; control 0 of 1

Alice came back with 4 of her 8 shares. After 15 epochs her status said "ready" with no warning, and `doctor` said "it has no concern". The other three members of the forgotten pool were linked to her throughout.

`splitkey backup` says to destroy the older backups once the status "warns of neither uncleared nor lacking_shares". That holds here, so an owner who has restored the wrong file destroys the one with the missing shares. `slashing export` wrote 4 of the 8 validators, although she had run and caught up. The forgotten pool's status said that she "does not answer", and advised checking the network.

Cause: `Contents.Lacking` and `ExpectedKeys` go by the logs of the definitions in `pools/`, which come from the backup. No peer's word of a seat in another pool counts. Read.

Fix to try: warn when f + 1 peers say that they share seats with us in a pool that we do not serve. Let `restore` name the pools that it has brought back, and `backup` make its advice depend on that list.
