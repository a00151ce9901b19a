#!/usr/bin/env python3
"""A key is refreshed while its deposit waits. Two members' machines die. While they are down, the other two back up to their
usual files, as their status asks. Then three old backups should bring the key back. --control backs up to new files."""
from lib import *


def test(w):
    w.found()
    [key] = w.create(1, deposit=False)
    for name in NAMES[:4]:
        w.run("splitkey", "backup", name + ".backup", "--dir", name)
    w.pool("refresh", "--all", *GUARDIAN)
    until("the erasure", lambda: all("erased the shares" in w.read(name + ".log") for name in NAMES[:4]))
    for name in "alice", "bob":
        w.stop(w.operators[name], signal.SIGKILL)
    w.await_epoch(w.epoch() + 20)
    say(w.run("splitkey", "status", "--dir", "dave", check=False).stdout)
    for name in "carol", "dave":
        r = w.run("splitkey", "backup", name + (".new" if CONTROL else ".backup"), "--dir", name, check=False)
        say(r.stdout, r.stderr)
    for name in "alice", "bob", "dave":
        w.stop(w.operators[name], signal.SIGKILL)
        shutil.rmtree(w.path(name))
        w.run("splitkey", "restore", name + ".backup", "--dir", name)
        w.start_operator(name)
    w.await_epoch(w.epoch() + 6)
    say("resume:", w.pool("resume", *GUARDIAN, check=False))
    exit = w.pool("exit", key, "--first-index", 0, "--save", "exits.json", *GUARDIAN, check=False)
    say("exit:", exit)
    if "error" in exit:
        return "the key is lost"


main(test)
