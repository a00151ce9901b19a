# M1161: a fallback that lies about a fork's date and its head costs duties in empty slots

**Status.** Fixed, unless at most f members of some committee of that operator can say that their nodes lack the fork. Found by a second reader of the clients. Case: U20.

**How it showed.** Two members' fallbacks date Heze and claim a block in each slot, while the chain has none. From the fourth empty slot on, both sign under the false fork: 8 of 22 duties landed.

**Cause.** A first node with no recent block counts as left behind by a fork that a fallback has crossed.

**Tried.** Without that rule the marked test passes, and `TestAnUpgradedSpareCarriesItsOperatorIntoHeze` loses every duty after a true fork. A first node that was not upgraded gives the same answers as one on an empty chain.
We keep the rule: a forgotten upgrade is common and lasts, while this takes a lying node and ends with the next block.

Tried too: the first node counts as left behind only after an epoch with no block. The marked test still lands 8 of 22, and each forgotten upgrade would cost an epoch.

**Lead.** A lying node cannot forge the proposer's signature on its head under the new fork, and the first node has that proposer's key. The simulated chain signs no header, so this was not built.
So a program can cure it, and it is left for its cost. The simulated chain's strangers need keys, and its blocks true roots. Under Izar the check is of a leanXMSS signature. And a check that failed for an honest client's answer would cost a forgotten upgrade every duty, where this bug costs a few empty slots' votes beside two forged nodes.

**A wrong guess.** We wrote that the peers' word could not decide it, since f + 1 such fallbacks confirm each other. That asked the wrong question. Nobody has to know whether the fork is real.

**Fix.** Each profile says up to which epoch its sender's nodes date forks. An operator does not follow its fallback over a fork while, in each of its committees, over f members say that they lack it.
No signature under that fork could be made then, so to stay costs nothing if the fork is real, and saves the duties if it is not. Liars are over f only with a member that does lack the fork, and could then stop the committee anyway.
A member that is silent, or runs v0.3.1, says nothing, so it holds nobody back. The slashing store ignores forks, so none of this bears on safety.

**What is left** takes 2f + 1 members of one committee that have such a fallback, lie, or have said nothing since our start. An operator has one schedule, so it then crosses in its other committees too. Only the lead above would cure that.

**Tests.** `TestASparesFalseDateAndFalseHeadCostNothingInEmptySlots` and `TestAForkIsInVainOnlyIfEachCommitteeHasOverFMembersThatLackIt`. `TestAnUpgradedSpareCarriesItsOperatorIntoHeze` passes as before.
