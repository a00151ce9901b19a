#!/usr/bin/env python3
"""Restored witnesses migrate without a move, while its holders are in the state that the arguments name.
Exits 1 if a validator is slashed.

stop: they have run `serve --stop`. blind: they have no execution node. cut: they have no node until after the migration.
stuck: their nodes get no blocks. restart: they run `splitkey restart` before it. Afterwards, again: they run it again;
lose: they lose the execution node; reboot: they stop and start; vouch: they vouch. churn: they restart again and again during the migration.
"""
from lib import *


def check(w):
    has = lambda word: word in sys.argv
    beacon, execution = Node(w), Node(w)
    keys = w.move_after_images("--beacon", beacon.url, "--execution", execution.url, listed=has("stop"))
    restart = lambda: each(lambda n: w.run(NEW, "splitkey", "restart", "--dir", n, "--wait", "15s", must=False), SECOND)
    if has("stop"):
        each(lambda n: w.run(NEW, "splitkey", "serve", "--dir", n, "--stop", "pool"), SECOND)
    if has("restart"):
        restart()
        w.wait_epochs(1)
    if has("stuck"):
        each(Node.stick, [beacon, execution])
    beacon.cut, execution.cut = has("cut"), has("cut") or has("blind")
    done = threading.Event()
    def churn():
        while has("churn") and not done.wait(2):
            restart()
    threading.Thread(target=churn, daemon=True).start()
    w.migrate_from_images()
    w.wait_epochs(3)
    done.set()
    say(len(w.slashed()), "are slashed so far")
    beacon.cut, execution.cut = False, has("blind") or has("lose")
    if has("again"):
        restart()
    if has("reboot"):
        w.upgrade(SECOND, "--beacon", beacon.url, "--execution", execution.url)
    for _ in range(3 * has("vouch")):
        each(lambda n: w.vouch(n, "--despite-switch"), SECOND)
        time.sleep(1)
    say(w.status("erin"))
    return w.verdict(4)


main(check)
