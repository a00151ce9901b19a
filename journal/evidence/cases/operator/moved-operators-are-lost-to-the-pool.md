# If the operators change their addresses one at a time between two commands of the pool, it reaches none of them
Kind: broken promise
Takes: plain use: each reachable operator moves once, while no command or `pool serve` runs in the pool's folder
Breaks: P142, P114; `splitkey record --help`: "New addresses reach the other operators and the pools by themselves"
Seen: 2 of 2 runs; control 0 of 1

Three operators stay where they are during each move, and all attestations land. Afterwards `pool status` says that "0 of 4 validators can sign", and advises checking this machine's network. `pool exit` fails for every validator. Neither names the remedy, which is `pool add` of one present record. The manual's "as long as one reachable operator stays where it is" thus means "since the pool's last command", which no operator can know.

A folder with only `definition.json`, such as an onlooker's or a new Helm pod's, reaches nobody even if the pool's own folder has followed each move and has since run a refresh. Seen once.

Cause: a move spreads only through `addressbook`, between processes that run. A pool asks only at addresses in its log and in its own book. Read.

Fix to try: have the pool put the moves that it learns into its log. When nobody answers, say that `pool add` takes a present record. State the condition in the manual.
