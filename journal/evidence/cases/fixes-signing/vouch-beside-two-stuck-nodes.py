#!/usr/bin/env python3
"""The beacon and execution node of a moved key's holders gets no more blocks. Restored witnesses migrate the pool without
that move. The holders' leases end, and their owners vouch truthfully.

--control: nobody vouches. --execution-only: the beacon node goes on, so the vouch is refused.
"""
from lib import *


def check(w):
    node = Node(w)
    w.move_after_images("--beacon", node.url, "--execution", node.url)
    node.stick(beacon="--execution-only" not in sys.argv)
    w.migrate_from_images()
    w.wait_epochs(5)
    need(lambda: not w.slashed(), "nobody is slashed before the vouch", 0)
    say(w.status("erin"))
    if not CONTROL:
        each(lambda name: w.vouch(name) or w.vouch(name, "--despite-switch"), SECOND[:3])
    return w.verdict(5)


main(check)
