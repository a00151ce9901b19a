# After `serve --stop`, an operator behind NAT loses its links to the other hidden members
Kind: missed duties
Takes: `splitkey serve --stop` at a member behind NAT, in a committee with a second such member; then one dead member
Breaks: P135, B11; `splitkey serve --help`: "It goes on doing the duties of the validators that it has, until the pool replaces it"
Seen: 3 of 3 runs; control 0 of 1

The command says that the validators "keep running". The operator hangs up on all its forwarders, and its link to the other hidden member ends for good. When one more member died, 0 of 24 attestations landed. The status advises opening the port, and does not name the cause. Serving the pool again brings the link back at once.

Cause: `operator.tellForwarders` passes on only `logs.Directories()`, which has the served pools. `forwarder.Node.SetPools` hangs up each line to an operator that is no longer listed. Read.

Fix to try: keep a stopped pool's directory while the vault has a share of it, or add the vault's peers as candidates. `Admits` and the address book's `knows` go by the served pools too.
