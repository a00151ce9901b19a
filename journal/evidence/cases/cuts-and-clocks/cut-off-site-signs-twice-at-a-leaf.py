#!/usr/bin/env python3
"""Under Izar, three members lose their network: no peer, and no node. A failover starts copies of two of them, which sign blocks
beside the fourth member. The copies are stopped, and some slots later the network returns. No reorg, and nobody lies.
It needs root and nft, and runs in a network namespace of its own.

--control: the three services are restarted before the network returns.
"""
from sites import *


def script(n):
    n.cross()
    period = n.next_period()
    if period * n.slots - n.slot() < 9:
        period += 8
    n.sleep_to(period, -8)
    cut_off("alice", "bob", "carol")
    time.sleep(2 * SLOT)
    n.start_copies("alice", "bob")
    came, owed = n.landed("proposal", period * n.slots, period * n.slots + 8)
    say(f"the copies signed {len(need(came, 'the copies have signed no block'))} of {len(owed)} blocks")
    n.kill("alice-copy", "bob-copy")
    time.sleep(2 * SLOT)
    if CONTROL:
        n.kill(*FOUR[:3])
        n.start(*FOUR[:3])
    reconnect()
    n.sleep_to(period + 14)
    say(n.picture(period - 4, period + 14))
    return n.verdict()


main(script)
