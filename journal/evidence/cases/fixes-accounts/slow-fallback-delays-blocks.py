#!/usr/bin/env python3
"""Each operator has a healthy first node, and a fallback that takes 400 ms over each answer. The fallback must not hold up
a decided block. With --control it answers at once."""
from statistics import median
from corelib import *


def test():
    w = World(slot=12, per_epoch=2)
    built_at, sent = {}, {}  # by slot: when the nodes have built its block, and when one first got it signed

    def node(is_slow):
        def edit(route, body):
            slot = int(w.slot())
            if "/validator/blocks/" in route:
                w.sleep_to(slot + built_at.get(slot, 0) / w.slot_s)
            elif re.match(r"/eth/v2/beacon/(blinded_)?blocks($|\?)", route):
                sent.setdefault(slot, w.slot() % 1 * w.slot_s)
            if is_slow and built_at and "/events" not in route:
                time.sleep(0.4)
            return body
        proxy = Proxy(w.port)
        proxy.edit = edit
        return proxy.url
    w.found(4, {name: ["--beacon", node(False), "--beacon", node(not CONTROL), "--execution", w.url]
                for name in ("alice", "bob", "carol", "dave")})
    first = int(w.slot()) + 1
    built_at.update({first + i: (2.0, 3.8)[i % 2] for i in range(10)})
    for slot, built in built_at.items():
        w.sleep_to(slot + 0.5)
        say(f"slot {slot}: built at {built} s,", f"sent at {sent[slot]:.3f} s" if slot in sent else "never sent")
    delays = need([sent[slot] - 2 for slot, built in built_at.items() if built == 2 and slot in sent], "no block landed")
    say(f"a block takes {median(delays) * 1000:.0f} ms from its build to the node")
    return median(delays) > 0.2


main(test)
