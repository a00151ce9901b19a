#!/usr/bin/env python3
"""P142: pools learn a new address by themselves. The four operators move one at a time, so that three stay where they are
during each move. The pool's machine runs no command meanwhile. Control: it runs `pool status` after each move."""
from lib import *


def test():
    w = World()
    for o in w.found():
        o.stop()
        o.move()
        o.up()
        need(until(lambda: o.status()["links"]["linked"] == 3 and o.status()["ready"], 60), "it has not linked")
        time.sleep(6)
        if CONTROL:
            pool("status")
    say("%d of %d attestations land" % w.measure(12))
    status = show(pool("status"), 1100)
    if not CONTROL:
        show(pool("exit", "--all", "--save", "exits.json", "--yes", signed=True), 900)
    return "does not answer" in status.stdout


main(test)
