#!/usr/bin/env python3
"""Three holders of moved keys run `splitkey serve --stop`, and the fourth is down.
Restored witnesses then migrate the pool without that move.

--control: the holders go on serving the pool.
"""
from lib import *


def check(w):
    w.move_after_images(listed=True)
    w.stop(SECOND[3:])
    for name in [] if CONTROL else SECOND[:3]:
        say(last_line(w.run(NEW, "splitkey", "serve", "--dir", name, "--stop", "pool")))
    w.migrate_from_images()
    w.wait_epochs(2)
    say(w.status("erin"))
    return w.verdict(8)


main(check)
