# A first beacon node that was not upgraded hides a fork, beside a healthy fallback

**Promise.** P101: no BLS deposit after Izar, and no stop of a registered target. The row of W1865 names only an old fallback.

**How it shows.** The first node is old, stuck since the fork, and 100 ms away. The fallback is upgraded, healthy and near. After Izar an API job and `pool create` hand out BLS deposits. With `--stop`, `pool stop` ends a registered target and exits 0.

**Did a fix bring it?** In part: fb762f20. d9c4c293 refuses in the same runs, since the near fallback wins the race. With `--near`, d9c4c293 fails too. So the fix has exchanged one losing order for the other, and an old first node now always decides.

**Cause.** `Client.Chain` waits for the first node (`awaitFirstNode`, internal/eth/beacon/chain.go), and `ask` then returns at once. The fallback's forks are never read. `leftBehind` would also need both nodes' heads, which a command has not read by then.

**Remedy.** Examine all nodes within the same three seconds, and for a pool's guards take the longest schedule that extends the first node's. Or widen W1865 to "any of the pool's beacon nodes is not upgraded".
