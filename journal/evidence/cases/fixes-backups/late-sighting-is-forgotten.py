#!/usr/bin/env python3
"""The members are down as an import's check begins, so the owner starts its old client again. Dave returns, and refuses the keys.
He then goes down, and the other three return while the old client is down for some epochs. Run it in the repository, for Go.

--restore: only the members' node is down at first, and all four refuse the keys. They are then restored from backups.
--control: the old client runs in the check's first two epochs too.
"""
from client import *

THREE, RESTORE = FIRST[:3], "--restore" in sys.argv


def check(w):
    node = Node(w)
    w.found(NEW, FIRST, flags=("--beacon", node.url))
    keys = w.keystores("keys", 4)
    clients = [Client(w, key) for key in keys]

    def switch_client(on):
        for client in clients:
            client.on = on
    w.deposit(*keys)
    switch_client(CONTROL)
    first = w.epoch() + 14  # leaves time for the backups before the check
    w.pool(NEW, *w.importing("keys", FIRST), "--first-epoch", str(first))
    each(lambda n: w.run(NEW, "splitkey", "backup", "--dir", n, n + ".backup"), FIRST if RESTORE else [])
    node.cut = RESTORE
    w.stop([] if RESTORE else FIRST)
    need(lambda: w.epoch() < first - 2, "the outage comes before the check", 0)
    need(lambda: w.epoch() > first, "the first epoch is past")
    switch_client(True)
    node.cut = False
    w.start(NEW, [] if RESTORE else ["dave"], "--beacon", node.url)
    need(lambda: all(w.log(n).count("DOPPELGANGER DETECTED") == len(keys) for n in w.running), "the members refuse all keys")
    say(w.pool(NEW, "status", guardian=False, must=False).stdout[-1300:])
    switch_client(False)
    w.stop(list(w.running))
    for n in FIRST if RESTORE else ():
        shutil.rmtree(w.path(n))
        w.run(NEW, "splitkey", "restore", n + ".backup", "--dir", n)
    w.wait_epochs(1)
    w.start(NEW, FIRST if RESTORE else THREE, "--beacon", node.url)
    since = w.epoch()
    until(lambda: set(keys) <= w.voted_after(since) or w.epoch() > since + 8, 100)
    say("the pool attests, with no second import" if w.voted_after(since) else "the pool does not attest")
    node.late = True
    switch_client(True)
    return w.verdict(6)


main(check)
