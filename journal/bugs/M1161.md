# M1161: a fallback that lies about a fork's date and its head costs duties in empty slots

**Status.** Open. Found by a second reader of the clients. Case: U20.

**How it shows.** Two members' fallbacks date Heze and claim a block in each slot, while the chain has none. From the fourth empty slot on, both sign under the false fork: 8 of 22 duties landed.

**Cause.** A first node with no recent block counts as left behind by a fork that a fallback has crossed.

**Tried.** Without that rule the marked test passes, and `TestAnUpgradedSpareCarriesItsOperatorIntoHeze` loses every duty after a true fork. A first node that was not upgraded gives the same answers as one on an empty chain.
We keep the rule: a forgotten upgrade is common and lasts, while this takes a lying node and ends with the next block.

Tried too: the first node counts as left behind only after an epoch with no block. The marked test still lands 8 of 22, and each forgotten upgrade would cost an epoch.

**Lead.** A lying node cannot forge the proposer's signature on its head under the new fork, and the first node has that proposer's key. The simulated chain signs no header, so this was not built.
So a program can cure it, and it is left for its cost. The simulated chain's strangers need keys, and its blocks true roots. Under Izar the check is of a leanXMSS signature. And a check that failed for an honest client's answer would cost a forgotten upgrade every duty, where this bug costs a few empty slots' votes beside two forged nodes.

**Not built.** The peers' word would not decide it. If over f members have such a fallback, their words confirm each other. If only first nodes count, a committee whose first nodes are all old never crosses.

**Test.** `TestASparesFalseDateAndFalseHeadCostNothingInEmptySlots`, which is expected to fail.
