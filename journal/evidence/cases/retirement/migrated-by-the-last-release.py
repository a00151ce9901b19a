#!/usr/bin/env python3
"""v0.3.1 migrates a pool, repeats an import and refreshes a key. Dave stops serving it. All upgrade, during another refresh.
Exits 1 if a key stops, also beside a dead member, and after Dave is restored from the backup that the changelog asks for."""
from lib import *


def check(w):
    w.found(OLD, FIRST)
    made, imported = w.create(OLD, FIRST, 3), w.keystores("keys", 2)
    w.insist(OLD, *w.importing("keys", FIRST))
    w.deposit(*imported)
    w.await_votes(keys := made + imported)
    w.stop(FIRST)
    start_installed(w, LAST, FIRST)
    w.insist(LAST, "migrate")
    order(w, LAST, *w.importing("keys", FIRST))
    w.insist(LAST, "refresh", made[0])
    ask(w, NEW, "status")
    w.insist(NEW, "refresh", made[1])
    w.await_votes(keys, w.epoch() + 5)
    show(w, LAST, "serve", "--stop", "pool", "--dir", "dave")
    first = w.epoch() + 1
    for name in FIRST:
        show(w, LAST, "backup", name + ".backup", "--dir", name)
        show(w, install(w, NEW, name), "restart", "--dir", name)
    last = w.epoch()
    w.kill(["alice"])
    counts = [attest(w, keys)]
    show(w, NEW, "status", "--dir", "dave")
    w.start(NEW, ["alice"])
    w.kill(["dave"])
    os.rename(w.path("dave"), w.path("dave.lost"))
    show(w, NEW, "restore", "dave.backup", "--dir", "dave")
    w.start(NEW, ["dave"])
    w.wait_epochs(5)
    show(w, NEW, "status", "--dir", "dave")
    ask(w, NEW, "status")
    w.kill(["alice"])
    w.wait_epochs(1)
    counts.append(attest(w, keys))
    missed(w, first, last)
    return int(min(counts) < len(keys))


main(check)
