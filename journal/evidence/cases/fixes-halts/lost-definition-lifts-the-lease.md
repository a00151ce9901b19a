# A member that loses its pool's definition while it runs signs on with no lease

**Harm.** Slashing: 6 of 6 validators, by double votes.

**Promise.** docs/safety.md: "Until it has read the opening, a member plans only if the lane, as read in this epoch or the last, has no opening that halts one of its keys or leaves out one of its moves."

**Trigger.**

1. On v0.2.0, keys move from the four witnesses to four newcomers, which upgrade.
2. At three running holders, `pools/pool.json` is cut short. Or it is removed, and they reload (`--remove`).
3. The witnesses and the pool's machine go back to images from before the move, upgrade, and migrate. Both committees then vote.

Step 3 exceeds the migration's assumption of at most f witnesses that lose entries. It is the case for which the leases exist.

**Cause,** by reading. With no definition, `Logs.Head` is nil, and `startcheck.pool.run` calls `tellHead(nil, slashing.Head{})`. That sets `LeaseEnd` to zero, which `Head.HasLeaseEnded` takes for a lease with no end.
`Guard.mayBeHalted` then stops only a key that has lain idle, and these keys keep voting. The member never reads the opening.

**A fix to try.** Keep the last `LeaseEnd` in that call.

**Runs.** An outside tester saw it in 2 of 2 runs at 8e8b615c: one with the cut file, and one with `--remove`. With `--control` the files stay whole, and nobody is slashed (one run). v0.3.0 was not run; it has no lease.

The script takes v0.2.0's programs from `$SPLITKEY_OLD_BIN`.
