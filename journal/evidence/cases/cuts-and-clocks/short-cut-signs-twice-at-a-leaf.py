#!/usr/bin/env python3
"""Under Izar, and all within ONE epoch: alice loses her network, and a failover starts a copy, which regains the lanes' leaves
on the others' word. So does bob. Then carol is cut off too. The copies sign blocks beside dave, and are stopped. A slot later the
network returns. No reorg, and nobody lies. It needs root and nft, and runs in a network namespace of its own.

--control: alice's and bob's services are restarted before the network returns.
"""
from sites import *


def script(n):
    n.cross(leaves=2048, width=56, after=11, flags=("--slots-per-epoch", 16), wait=False)
    n.prepare_copies("alice", "bob")
    n.sleep_to(n.izar + 1)
    epoch = n.next_period()  # so that unused leaves are at hand
    first = epoch * n.slots
    n.sleep_to(epoch, 0.6)
    cut_off("alice")
    n.start_copies("alice")
    n.sleep_to(epoch, 4.6)
    cut_off("bob")
    n.start_copies("bob")
    n.sleep_to(epoch, 8.6)
    cut_off("carol")
    came, owed = n.landed("proposal", first + 9, first + 11)
    say("the copies signed the blocks of slots", *need(came, "the copies have signed no block"))
    n.kill("alice-copy", "bob-copy")
    if CONTROL:
        n.kill("alice", "bob")
        n.start("alice", "bob")
    n.sleep_to(epoch, 13.5)
    reconnect()
    say(f"that was in slot {n.slot():.1f}, and the next epoch begins with {first + n.slots}")
    say(n.picture(epoch, epoch + 4))
    return n.verdict()


main(script)
