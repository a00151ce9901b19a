#!/usr/bin/env python3
"""A reorg delays the record of `pool policy` until it is void. The command drafts another, which becomes final.
The bug shows if the command fails all the same.

--control: no reorg.
"""
from reorgs import *


def check(w):
    node = Reorgs(w, 2)
    w.found(NEW, FIRST, flags=("--execution", node.url))
    node.on_send = lambda: (node.doom(), setattr(node, "on_send", None))
    command = w.begin_pool(NEW, "policy", "policy", "--fee-recipient", "0x" + "33" * 20, "--execution", node.url)
    need(lambda: node.doomed, "the record is sent")
    sent_in = w.epoch()
    need(lambda: w.epoch() > sent_in, "the next epoch begins")
    time.sleep(w.slot * (w.slots - 1) + 0.5)  # the next block is then that of the epoch after it
    if not CONTROL:
        node.reorg(drop=False)
    code = command.wait(120)
    say(f"pool policy exits {code}:\n" + w.log("policy"))
    say(log := w.pool(NEW, "log", "--execution", node.url, guardian=False).stdout)
    return int(code != 0 and bool(re.search(r"policy from epoch \d+\n", log)))


main(check)
