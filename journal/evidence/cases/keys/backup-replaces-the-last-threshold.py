#!/usr/bin/env python3
"""Two members lose their disks after a refresh, and are restored from backups from before it. The key stops, and an older backup of
a third member can bring it back. The other two back up as their status asks, to their usual files. Then that recovery is tried.

--control: they back up to new files.
"""
from lib import *


def check(w):
    w.found(NEW, FIRST)
    w.await_votes(keys := w.create(NEW, FIRST, 2))
    each(lambda n: w.run(NEW, "splitkey", "backup", "--dir", n, n + ".backup"), FIRST)
    w.pool(NEW, "refresh", "--all")
    need(lambda: all("erased the shares" in w.log(n) for n in FIRST), "the old shares are erased")

    def restore(names):
        w.kill(names)
        for n in names:
            shutil.rmtree(w.path(n))
            w.run(NEW, "splitkey", "restore", n + ".backup", "--dir", n)
        w.start(NEW, names)
        w.wait_epochs(3)
    restore(FIRST[:2])
    say(w.pool(NEW, "status", guardian=False, must=False).stdout)
    say(w.run(NEW, "splitkey", "restore", "carol.backup", "--dir", "carol", must=False).stdout)
    for n in FIRST[2:]:
        if "needs_backup" in (status := w.status(n)) and "lacking_shares" not in status:
            say(w.run(NEW, "splitkey", "backup", "--dir", n, n + (".new" if CONTROL else ".backup"), must=False).stdout)
    restore(["carol"])
    say(w.pool(NEW, "resume", must=False).stdout)
    since = w.epoch()
    works = until(lambda: set(keys) <= w.voted_after(since), 30)
    say("every key attests" if works else "THE KEYS ARE LOST")
    return int(not works)


main(check)
