# Placement that the pool owns

**2027-01-05 · commit e56ceb0c · holds**

**Result:** Only `provider` is hard until the pool chooses, and other labels are spread as thinly as can be. In three regions that leaves no committee with a threshold of its shares in one, where ignoring the label left 3,900.
After 30 operators join 600, a rebalance reshares 8,760 of 40,000 validators, which is one for each seat that the new operators get. In [one run under load](../evidence/rebalance.md), every duty landed meanwhile.

**Problem.** [The first planner](placement.md) took every label as hard. A committee of 4 may have one member with each value, so the documents' own `region` label needed four regions.
Labels were the operators' word, with no appeal. Nothing moved a seat to a new operator, and a dealer that was caught cheating went on getting seats.

## What a label that is not hard should do

Two methods, in e56ceb0c (`compare_test.go`): 40,000 validators, one in five on a committee of 7, over 600 operators at 12 providers. Three seeds each.

| Regions | The label is | Fewest to most seats | The worst region's loss stops | A threshold of shares is there | Time |
|---|---|---|---|---|---|
| even | ignored | 306–307 | 16,431–16,496 | 3,901–3,920 | 0.1 s |
| | **soft** | 306–307 | 19,260–19,328 | 0 | 0.1 s |
| 6 : 3 : 1 | ignored | 306–307 | 33,472–33,637 | 18,519–18,646 | 0.1 s |
| | **soft** | 244–401 | 39,999–40,000 | 0 | 0.5 s |

**Our wrong guess:** that spreading would also stop fewer validators. It stops more. Two members of 4 are enough to stop one, and spreading trades committees with three in one region for more committees with two.
**Choice: soft.** A region that holds a threshold holds the key, and a stop costs little. Every plan prints both figures.

## How to rebalance

| Method | Validators reshared | Time to choose |
|---|---|---|
| plan afresh | 40,000 | as a plan |
| **give the least loaded a seat of the most loaded** | 8,736–8,760 | 0.2–0.3 s, and 9 s with uneven regions |

**What failed.** With uneven regions the first version took 55 s. For each seat, an operator of the large region searched all committees of the busier operators, where it could never fit. A pass now tries each pair in vain only once.

The method is greedy: it tries no chain of moves, so where capacities fit exactly it can leave a committee unmended. The command lists the labels that are still shared.
It goes on until it finds no move, so a second run does nothing, and an interrupted one needs no record besides the log.

## What the log enforces

The log refuses a new seat for a barred operator. It does not check a guardian's move against the labels, since an operator's later record changes a label with no entry.
A bar closes no move that is open, or a cheat could make a pool's ordered validators vanish. `pool bar` names other members for those moves, and no command deals a move that is left. A thief of the hot key still could.

Evidence of cheating convinces only the pool that holds it, so no witness can judge it. The folder acts on it at once, and the bar takes a mandate like any change.

## What operators tell of their nodes

Anybody with the definition can ask, so the answer must be harmless. We weighed three answers, and measured none:

- **A digest of the host, or of the node's peer id.** Both can be reversed by trying the few thousand public nodes. That would lead an attacker to a proposer's node.
- **The registrable domain, by the public suffix list.** That list counts `secret.ngrok.io` as one.
- **The last two parts of the name, or an address's first two numbers.** Chosen. It cannot see two operators that share a node on a private network, or through a proxy.

A node's client is passed on only if it is one of eight known names.
