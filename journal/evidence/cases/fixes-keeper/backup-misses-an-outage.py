#!/usr/bin/env python3
"""Four keys are refreshed while their deposits wait. Two members lose their disks, and are restored from backups from before
that. The other two back up to their usual files, as their status asks. Then a third old backup should bring the keys back.

--active: the keys attest, and only one is refreshed. This shows the bug in some runs only.
--control: the two back up to new files.
"""
from lib import *

PENDING = "--active" not in sys.argv


def check(w):
    w.found(NEW, FIRST)
    deposit, files = w.deposit, []
    if PENDING:
        w.deposit = lambda *what: files.extend(what)  # stands for the chain's queue of deposits
    keys = w.create(NEW, FIRST, 4)
    if not PENDING:
        w.await_votes(keys)
    each(lambda n: w.run(NEW, "splitkey", "backup", "--dir", n, n + ".backup"), FIRST)
    w.pool(NEW, "refresh", "--all" if PENDING else keys[0])
    need(lambda: all("erased the shares" in w.log(n) for n in FIRST), "the old shares are erased")

    def restore(names):
        w.kill(names)
        for n in names:
            shutil.rmtree(w.path(n))
            w.run(NEW, "splitkey", "restore", n + ".backup", "--dir", n)
        w.start(NEW, names)
        w.wait_epochs(5)

    def backup_of(name): return open(w.path(name + ".backup"), "rb").read()
    daves_old_backup = backup_of("dave")
    restore(FIRST[:2])
    say(w.pool(NEW, "status", guardian=False, must=False).stdout)
    for n in FIRST[2:]:
        say(status := w.status(n))
        if "needs_backup" in status and "lacking_shares" not in status:
            say(w.run(NEW, "splitkey", "backup", "--dir", n, n + (".new" if CONTROL else ".backup"), must=False).stdout)
    restore(["dave" if backup_of("dave") == daves_old_backup else "carol"])
    say(w.pool(NEW, "resume", must=False).stdout)
    if PENDING:
        deposit(*files)
    since = w.epoch()
    until(lambda: set(keys) <= w.voted_after(since), 50)
    say(len(lost := set(keys) - w.voted_after(since)), "of 4 keys are lost")
    if lost:
        say(w.pool(NEW, "exit", min(lost), "--save", "exits.json", must=False).stdout)
    return int(bool(lost))


main(check)
