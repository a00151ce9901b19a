#!/usr/bin/env python3
"""One bit of keys.vault flips under two of four running operators, which have current backups. The pool refreshes its keys.
Then those two restart, and restore their backups as they are told to.

--control: the same damage and restore, with no refresh between them.
"""
from lib import *

HIT = FIRST[:2]


def check(w):
    w.found(NEW, FIRST)
    keys = w.create(NEW, FIRST, 12)
    w.await_votes(keys)
    w.stop(HIT)
    for n in HIT:  # a restored vault is written whole, so its next changes are appended
        w.run(NEW, "splitkey", "backup", "--dir", n, n + ".backup")
        shutil.rmtree(w.path(n))
        w.run(NEW, "splitkey", "restore", n + ".backup", "--dir", n)
    w.start(NEW, HIT)
    w.await_votes(keys)
    for n in HIT:
        with open(w.path(n, "keys.vault"), "r+b") as f:
            byte = os.pread(f.fileno(), 1, 8300)
            os.pwrite(f.fileno(), bytes([byte[0] ^ 1]), 8300)
    w.wait_epochs(2)
    if not CONTROL:
        w.pool(NEW, "refresh", keys[0], must=False)
        erased = until(lambda: all("erased the shares" in w.log(n) for n in FIRST), 30)
        say("all four have erased the old share" if erased else "the old shares are kept")
    say(w.status(HIT[0]))
    for n in HIT:
        say(f"backup at {n}:", last_line(w.run(NEW, "splitkey", "backup", "--dir", n, n + ".backup", must=False)))
    w.stop(HIT)
    for n in HIT:
        shutil.rmtree(w.path(n))
        w.run(NEW, "splitkey", "restore", n + ".backup", "--dir", n)
    w.start(NEW, HIT)
    w.wait_epochs(3)
    for args in ["resume"], ["exit", keys[0], "--save", "exits.json"]:
        say(w.pool(NEW, *args, must=False).stdout[-700:])
    since = w.epoch()
    until(lambda: set(keys) <= w.voted_after(since), 40)
    say(len(lost := set(keys) - w.voted_after(since)), "keys do not attest")
    return int(bool(lost))


main(check)
