#!/usr/bin/env python3
"""An import is killed once its switch is sent, and is repeated. A reorg then moves the switch to the next block.
The bug shows if the repeat fails with no warning that the key may sign, and the key then attests.

--control: no reorg.
"""
from reorgs import *


def check(w):
    node, times = Reorgs(w, 2), []
    w.found(NEW, FIRST, flags=("--execution", node.url))
    keys = w.keystores("keys", 1)
    w.deposit(*keys)

    def on_send():  # the mandate, the claim, the switch
        times.append(time.time())
        if len(times) == 3:
            node.doom()
    node.on_send = on_send
    arguments = [*w.importing("keys", FIRST), "--execution", node.url]
    first = w.begin_pool(NEW, "first", *arguments)
    need(lambda: node.doomed, "the switch is sent")
    time.sleep(0.1)
    w.end(first)
    need(lambda: node.head() > node.forks[0], "the switch has a block")
    repeat = w.begin_pool(NEW, "repeat", *arguments)
    need(lambda: "waiting for finality" in w.log("repeat"), "the repeat waits for finality")
    if not CONTROL:
        node.reorg(drop=False)
    code = repeat.wait(120)
    say(f"the repeat exits {code}:\n" + w.log("repeat"))
    w.await_votes(keys)
    return int(code != 0 and "may sign" not in w.log("repeat"))


main(check, slots=3)
