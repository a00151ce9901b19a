# One forecast of the stake

**The problem.** Outside testers (models) showed fifteen ways in which a command lost stake, or `pool izar check` passed while the fork would. Room was worked out in three places and not at all for a top-up. Whose stake counts on a target was worked out in two. Each knew another part of what was on its way.

**The choice.** All that moves stake is a `Transfer`, wherever it waits: in a file, in a contract's queue, in the state, or in the command at hand. `Chain.play` is one pure function of a chain with its transfers. `Chain.Judge` plays it with and without a request, and returns the losses that the request adds: paid out, over the most, under an unfit key, or exited by the fork.

| Question | Options | Chosen, and why |
|---|---|---|
| Does a written file count? | Never; as sent; both | Both. Taken as sent, an unsent exit of a source would free its target, and a false row in a shared store would grant something |
| How is a top-up's file known to be sent? | Never; by moving it away; by the balance | The store notes the stake that the validator has with it. Always counting it doubles each top-up that was credited |
| Who is a source? | The log and `outside.csv`; the target's withdrawal address | The address too. Only that address can send the request, so a stranger cannot block an exit, and a second folder needs no list |
| A top-up that crowds a source out | Refuse; warn | Warn while a new plan can place the source, as the manual says. Refuse once registration has closed |
| Type 0x01 over 32 ETH | As swept; counted within one sweep of the fork; counted once the fork has a date | Once it has a date. The sweep's length depends on the whole network, and a plan should not change in its last days. The plan allows half an ether for rewards, so that three validators still fit a cap of 96 |
| The forecast cannot be read | Refuse all exits; allow all; narrow | A validator of type 0x01 with no leanXMSS key can be no target, and exits as before. Any other takes `--regardless` |
| When a new consolidation ends | Read the churn from the state; estimate | After the network's last pending one, at 256 ETH an epoch. The Beacon API gives the churn only within the whole state. It counts against today's room in either case |

**Wrong guesses.** The first form called a loss new only if the source had been safe. A source under too low a cap was lost "already", so its target could exit: four existing tests failed. A target that leaves is now a worse grade. The drawn test then found, in 3 of 400 pools, that `check` gave no verdict to an outside source whose file was unsent. A new tester (a model) found six more holes within twenty minutes, all in what is written or waits: [L3216](../bugs/L3216.md) and [L3217](../bugs/L3217.md). The deposit contract's log would show exactly whether a top-up was sent. The simulated chain has no such contract, so that was not tried.

**Costs.** See [the evidence](../evidence/stake-forecast.md).

**What it cannot see.**
- A file of a folder with another store, and for `pool broadcast`, which opens no store, one that another folder has written since this one last did.
- An unsent top-up from before this release, or of type 0x01.
- For one slot, a request that the latest block has both taken and handed on, unless a known file has it.
- Whether a withdrawal's file was sent and paid, or is unsent and would void an exit ([W3218](../bugs/W3218.md)).
- A written registration of a validator that has one already, since nothing shows which of the two is later.
- Under Izar, a queued request of an outside validator that no list names.

Anybody can hold up the exit of a compounding validator with a deposit of one ether, until that is credited. `--regardless` is the answer.
