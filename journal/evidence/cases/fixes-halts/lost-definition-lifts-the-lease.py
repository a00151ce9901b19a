#!/usr/bin/env python3
"""The pool's definition is damaged at three running holders of moved keys.
Restored witnesses then migrate the pool without that move.

--control: the definitions stay whole. --remove: they are removed, and the holders reload.
"""
from lib import *


def check(w):
    w.move_after_images()
    for name in [] if CONTROL else SECOND[:3]:
        definition = w.path(name, "pools", "pool.json")
        if "--remove" in sys.argv:
            os.remove(definition)
            w.run(NEW, "splitkey", "reload", "--dir", name, must=False)
        else:
            os.truncate(definition, 100)
    w.migrate_from_images()
    w.wait_epochs(2)
    say(w.status("erin"))
    return w.verdict(5)


main(check)
