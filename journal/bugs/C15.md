# C15: validators that have left stayed in the vault without bound

**Status.** Fixed for validators. Signing limits are [C29](C29.md). It was what the fixes of [C9](C9.md) and [C10](C10.md) had left.

**How it showed.** A second pool gave an operator with a capacity of 2 one key in each epoch, and moved it away. After ten epochs the vault had ten validators and no share.

**Cause.** After the erasure the vault keeps the newest certificate, the limits, the partings and up to 8 policies. None of that takes a seat, and every save writes it all.

**Fix.** A vault that stays bounded must forget or refuse. To forget takes the certificate from a fellow with an older backup, which could then be slashed where it is not today ([S25](S25.md), [S26](S26.md)).
To refuse by the count alone would shut out an honest pool after some rebalances. But a key costs a hostile pool nothing, and an honest pool's validators are staked.
So an operator takes no new seat of a pool once three times its capacity of that pool's validators have left with no known stake. Other pools get their seats as before.
From a third of that bound on, it asks its node about those keys once in an epoch, and notes each stake for good. So a deposit lifts the refusal, and so does a higher capacity.

**Cost.** The vault's validators have the optional field 103. A pool that moves that many keys before it deposits them must wait for the deposits.

**Limits.** A vault still keeps one record for each staked validator that has left it, until that is withdrawn and freed. Each further record costs a pool 32 ETH and the chain's queues. A node that lies can lift the bound, or keep a refusal in force.

**Tests.** `TestValidatorsThatHaveLeftDoNotSwellTheVaultWithoutBound` has its bound and its ten keys. It took any refusal for a crash, and now accepts this one alone.
`TestAPoolThatHasMovedManyUnstakedKeysAwayHoldsUpNoOtherAndGetsSeatsOnceTheyAreStaked` bounds the cost.

**Attacked.** By running: without the refusal both tests fail. By reading: each key that counts took the guardian's mandate to create or import, and one to move, but for the standing rule's few seats. So a thief of the hot key adds none of its own, and cannot stop a mending.
An honest pool meets the refusal only after moving three times an operator's capacity of keys that its node shows no stake for. Keys in the chain's queue of deposits count as such until they have left it.
