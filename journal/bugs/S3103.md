# S3103: one lying execution node hid another pool's claim

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: `lying-node-hides-a-claim`.

**How it showed.** A second pool imported a key while the first pool's members were down. The key was slashed when they came back.

**Cause.** Claims were read by `eth_call`, on one node's word, and so was their finality.

**Fix.** Each claim is proved by `eth_getProof` against a payload that a beacon node vouches for, with the code that proves a lane. It is final once it is proved at the beacon node's finalised payload, or at an ancestor of that. Any named execution node may give the proof. Proofs are kept by the root of the contract's storage, so a wait costs one small proof for each look.

**Cost.** An import, a stop and a migration of imported keys need a beacon node, and an execution node that serves proofs. The first reading takes two proofs for each key. Before a private network's genesis there is no beacon node to ask, as for the log.

**Test.** `TestANodeThatLiesAboutAClaimHasNothingDealt`.
