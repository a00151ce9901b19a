# One wrong node refutes two sound ones, and its figure is booked
Kind: wrong amount; from the fix P1460
Takes: a withdrawal, and one node of three whose block reward has that withdrawal in it, as a node's would that works from balances
Breaks: P125 (no withdrawal is in the total); docs/accounts.md#wrong-nodes, by which this case is a gap with two nodes, and "a third node mends" it
Seen: 2 of 2 runs, at 7dd788ec and cb1d9c49; control 0 of 1. v0.3.0 books rightly, since it asks only the first node

A validator withdraws 0.001 ETH in a slot in which it proposes. The third node gives that block's reward less the withdrawal. The other two are unchanged. The report has no gap, and a `block_reward_gwei` of 186,237,134, where the chain has paid 187,237,134.

Cause: `refutes` (internal/pool/income/refutations.go) takes a balance's whole change for income. A sound node's balance has changed by the reward less the withdrawal, which is just what the wrong node says. So each sound draft is marked `IsRefuted`, and `settleDrafts` drops it before it counts the majority. The file's comment says that a wrong node cannot refute a sound one.

By reading, a deposit or a routine sweep serves as well, and a block's reward may be up to 7 ETH. One such validator drops the whole draft, so the wrong node's figures for all other validators are then booked too.

Control: the third node's figure is one gwei lower still. The majority then counts, and the books are right.

Fix to try: let a majority count first. With two nodes, refute only by a validator that is shown to have had no withdrawal, deposit or slashing.
