#!/usr/bin/env python3
"""Keys are imported while their old client runs. All members see that and refuse them, so the owner leaves the old client running.
Three members are later restored from backups that their status calls current, while the old client is down for some epochs.

--away: nobody is restored. The three are down during the check, so only the fourth reports the keys live.
--control: those members restart with their own disks.
"""
from client import *

THREE, AWAY = FIRST[:3], "--away" in sys.argv


def check(w):
    node = Node(w)
    w.found(NEW, FIRST, flags=("--beacon", node.url))
    keys = w.keystores("keys", 4)
    clients = [Client(w, key) for key in keys]

    def switch_client(on):
        for client in clients:
            client.on = on
    w.deposit(*keys)
    switch_client(True)
    w.await_votes(keys)
    first = w.epoch() + 16  # leaves time for the backups before the check
    w.pool(NEW, *w.importing("keys", FIRST), "--first-epoch", str(first))
    each(lambda n: w.run(NEW, "splitkey", "backup", "--dir", n, n + ".backup"), THREE)
    need(lambda: "DOPPELGANGER" not in w.log("alice"), "the backups come before the verdict", 0)
    w.stop(THREE if AWAY else [])
    need(lambda: all(w.log(n).count("DOPPELGANGER DETECTED") == len(keys) for n in w.running), "the members refuse all keys")
    say(w.pool(NEW, "status", guardian=False, must=False).stdout[-1300:])
    need(lambda: w.epoch() > first, "the first epoch is past")
    switch_client(False)
    w.stop([] if AWAY else THREE)
    for n in () if CONTROL or AWAY else THREE:
        shutil.rmtree(w.path(n))
        w.run(NEW, "splitkey", "restore", n + ".backup", "--dir", n)
    w.start(NEW, THREE, "--beacon", node.url)
    since = w.epoch()
    until(lambda: set(keys) <= w.voted_after(since) or w.epoch() > since + 8, 100)
    say("the pool attests, with no second import" if w.voted_after(since) else "the pool does not attest")
    node.late = True
    switch_client(True)
    return w.verdict(8)


main(check)
