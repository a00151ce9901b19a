#!/usr/bin/env python3
"""On v0.2.0 imported keys are stopped, and go with their exported history to a second pool. Over ten epochs later the first
pool's operators and machine are restored to before the stop, upgrade, and migrate. Exits 1 if the chain slashes a validator.

--control: the first pool does not migrate. --old-heir: the second pool runs v0.2.0, and so claims no key.
--lost-db: the pool's machine is not restored. It has lost only pool.db, which the manual calls a cache.
"""
from lib import *


def check(w):
    heir = OLD if "--old-heir" in sys.argv else NEW
    w.found(OLD, FIRST)
    w.pool(NEW, "payer", guardian=False)
    w.pool(NEW, "deploy", guardian=False)
    keys = w.keystores("keys", 6)
    w.insist(OLD, *w.importing("keys", FIRST))
    w.deposit(*keys)
    w.await_votes(keys)
    w.take_images(OLD, FIRST)
    w.image_machine()
    again = w.importing("keys", SECOND)
    stores = again[1:again.index("--no-history")]
    w.insist(OLD, "stop", *stores, "--export", "stopped.json", "--yes")
    w.stop(FIRST)

    w.use_home("heir")
    w.found(heir, SECOND, dir="second")
    say(w.insist(heir, "import", *stores, "--history", "stopped.json", "--committee", ",".join(SECOND), dir="second").stdout)
    w.await_votes(keys, w.epoch() + 1)

    w.use_home("home")
    if "--lost-db" in sys.argv:
        w.restore(FIRST)
        for file in glob.glob(w.path("pool", "pool.db*")):
            os.remove(file)
    else:
        w.restore(FIRST + w.machine)
    node = Node(w)
    node.late = True
    w.start(NEW, FIRST, "--beacon", node.url)
    w.wait_epochs(3)
    need(lambda: not w.slashed(), "nobody is slashed before the migration", 0)
    if not CONTROL:
        say(w.pool(NEW, "migrate", must=False).stdout)
    w.wait_epochs(3)
    say(w.status("alice"))
    return w.verdict(8)


main(check)
