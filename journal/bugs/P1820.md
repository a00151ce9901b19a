# P1820: a withdrawal beside a wrong reward left a gap between two nodes

**Status.** Fixed. A developer's lead, as the cost of [W1509](W1509.md) and [W1780](W1780.md).

**How it showed.** One node of two named a wrong reward, for a validator that had a withdrawal just then. The epoch was a gap.

**Cause.** A balance that may have had a withdrawal refuted nobody.

**Fix.** The withdrawals are added back, if the execution nodes agree on them. Under Gloas a list counts for the block that has taken it, and is read from the first payload that comes.

**Wrong guess.** A first form read that list from the child of the bid's parent, by its number. The simulated execution chain has a block in each slot, so the test booked the wrong figure. The fix goes by the beacon blocks' hashes alone.

**Cost.** One more block is read for a disputed epoch.

**Test.** `TestAWithdrawalRefutesNoSoundNode` and `TestTheWithdrawalOfAWithheldPayloadRefutesNoSoundNode`, which now want the chain's books. The case withdrawal-leaves-two-nodes-a-gap shows it on real processes.

**A second hole.** If the only execution node omitted a withdrawal, and a beacon node was wrong by just that sum, the sound node was refuted, and the wrong figure booked. Now one execution node's word that there was none is held against the beacon node's own block or envelope. If that cannot be read, nobody is refuted. That costs one more request for each block of a disputed epoch. The test is `TestAWithdrawalThatTheOnlyExecutionNodeOmitsRefutesNoSoundNode`.
