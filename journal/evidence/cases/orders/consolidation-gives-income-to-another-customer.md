# A consolidation, or the plan for Izar, gives one customer's stake and income to another
Kind: lost money, wrong answer
Takes: plain use. Two customers' validators have the same withdrawal address, which is the default
Breaks: P126 (each epoch belongs to its customer); docs/accounts.md#payouts ("the file says who is due what")
Seen: 2 of 2 runs, and 2 of 2 with `--izar`; control 0 of 1, without `--izar`

acme and bolt had a validator each. `pool request consolidate --all --into` acme's exited 0, and said nothing of customers. Afterwards the target held 64 ETH. The payouts gave all 347,747,724 gwei to acme, had no row for bolt, and exited 0.
`pool izar plan` chooses such a merger by itself (`--izar`): it gave both validators one target of 64 ETH. That plan was not carried through the fork. By the manual, 40,000 validators get 157 targets, so at most 157 customers could be paid afterwards.

Nothing undoes a consolidation, and a validator has only one customer, so no file of settings mends the payouts. docs/post-quantum.md does not mention customers, and docs/accounts.md does not mention consolidations.

Cause, by reading: `requests.Validator` (internal/pool/requests/stakes.go) has no customer. `Chain.Consolidate` takes the same withdrawal address for the same owner.

Fix to try: group Izar's plan by customer too. Refuse a consolidation between customers, as between addresses, unless a flag allows it. Have `pool izar check` fail for a source that was sold after its registration.
