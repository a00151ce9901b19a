# A slow machine among thousands

**2027-01-10 · holds, and leaves one cause open**

**Result:** With 2,000 operators, a machine that once fell behind stayed behind, since falling behind brought it more work. Five such loops are cut, and [tenfold.yaml then passed](../evidence/a-hundred-machines.md).
The run that passed also had twice the machines, so **it does not say what each change gains**. Only the search has a figure of its own.

## An operator that starts before its pool

In the first run, the three machines that started five seconds before the others never linked. The other 97 did.

1. Nobody called them, so they looked for forwarders. That search doubles its pace while it finds nobody, and so dialled all 2,000 candidates at once.
2. On a private network a closed port looks like silence, and a scout tried it eight times in each dial: 5,000 calls a second from one machine.
3. The test of the port then failed for lack of a processor. An operator that takes its port for shut dials through forwarders too, so it failed the next test as well.
4. The listener took one call in each turn of the scheduler, and a turn took seconds. Most backlogs held 4,096 callers that had given up: 59,000 on one machine.

`bench/early-start.sh` shows the first three on one core, which other work shared. One run each:

| | Calls a second, at most; after 30 s | Take their open ports for shut, of 20 |
|---|---|---|
| defaf691 | 11,304; 6,208 | 2 |
| now, but for one later line of the search | 3,865; 2,048 | 0 |

| Change | Price |
|---|---|
| While its dials wait for a processor, an operator has 8 first dials and 8 retries under way in each ranking. A slow line then counts as a whole one | A busy operator behind NAT needs 50 s for 200 silent candidates, where an idle one needs 2 |
| A test that fails meanwhile does not outweigh two callers for two minutes, or over 16 for good | Behind NAT, with so many callers in its own house and never an idle moment, it keeps no lines |
| A scout's pause doubles up to a second | A peer that comes up within a dial is found up to 750 ms later |
| The listener takes one call in a turn for each 16 peers | None: the room for strangers has a place for each peer. It has no test of its own |

Calls from many peers could simply overrule the test. We did not build that: a fleet behind one router has many callers too.

## The same news everywhere

In the second run all links stood when the chain began. Each operator then sent a question, its clock and its profile on every link at once: 88,000 packets a second from the median machine, whose tunnel bears about 65,000.
Acknowledgements came over 4 s late, so the kernel ended two thirds of the links. Some seven machines never got theirs back: a thousand peers redialled each of their operators every few seconds, 1,400 calls a second on one machine.
The restart of all was easier than that, since new links come in the order of need.

| Change | Price |
|---|---|
| Beyond 128 peers, a start's questions on standing links, the clock and the profile are spread over up to six seconds | After a stall late in a slot, a member may lack some views in the next. Peers hear up to 6 s later that it is unsound |
| Among over 128 peers, one that took our connection and was too slow is left alone for 16 to 128 s, unless a duty needs it | Its spare links come when it dials them |

The run that passed also had the cures for a starved machine of dc56f0c1 and 53f2e6df.

**Tried and dropped:** the same respite for a silent peer. A partition then healed in 16 s and not 5, and `TestManySilentPeersAreCalledSeldomAndRelinkedAtOnce` failed.
**Not built:** a callee that turns callers away while it is busy. One that is turned away comes back sooner than one that waits.

## What is left

**The chain's start still ends over a quarter of the links,** at a peak of 58,000 packets a second from machines with half as many operators. They were back within 20 s. We did not find out which frames those are; the requests for reports, which also go to all members at once, are not spread.
And one machine whose host took 40% of its time lost most of its links for five slots, before it recovered by itself. Both pass through the kernel's limit of 4 s for unacknowledged data. Detours now find a broken route sooner than that limit does, so try a longer one next.
