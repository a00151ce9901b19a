# A true vouch overrides an ended lease if the beacon node is stuck as well as the execution node

**Harm.** Slashing: 6 of 6 validators, by surround votes.

**Promise.** docs/safety.md: "`splitkey vouch` is refused, with any flag, while the member … has no lease on a chain that has gone on since its reading".

**Trigger.**

1. On v0.2.0, keys move from the four witnesses to four newcomers, which upgrade.
2. The newcomers' shared node gets no more blocks, as if it had lost its peers. Its beacon and execution heads stop together, and it says that it is in sync. What it is given to publish still reaches the chain.
3. Restored witnesses migrate the pool without that move. The holders' leases end, and they rightly stop.
4. Three owners, whose disks were never restored, vouch. The plain command is refused, and points to `--despite-switch`. That is accepted, and all six keys are slashed within two epochs.

The status does say that no node has had a block for over an epoch, so an owner has a warning. A proxy stages the stuck node.

**Cause,** by reading. `Head.Reaches` takes the member's own beacon head for the chain's last block. An execution node follows its beacon node, so when that one is stuck the two always agree, and the chain seems to stand still.
The witnesses' word is not used: neither `lease.isRefused` nor a later `Vetted` epoch reaches `knowsHalts` or `mayBeHalted`.

**A fix to try.** Let no vouch stand for a lease once f + 1 witnesses have objected, or have read a later epoch than we have. Members that are also cut off cannot be told from those on a stopped chain, which the documents would then have to say.

**Runs.** 2 of 2 at 930fe9d1. With `--control` nobody vouches, and nobody is slashed. With `--execution-only` the vouch is refused, and nobody is slashed. Each ran once. v0.3.0 has no lease, and slashed before the vouch, in one run.

The script takes v0.2.0's programs from `$SPLITKEY_OLD_BIN`.
