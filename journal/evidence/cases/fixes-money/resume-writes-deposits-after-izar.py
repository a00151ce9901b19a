#!/usr/bin/env python3
"""Before Izar a member is down, so `pool create` ends as incomplete. After the fork `pool create` refuses, and `pool resume` must write no
deposit either. With --draft the guardian is offline, and the draft is applied after the fork. --control: only `pool create` is run."""
from nodes import *
DRAFT = "--draft" in sys.argv
with_flags("--izar-after", "28")


def check(w):
    izar = int(w.api("/eth/v1/config/spec")["data"]["IZAR_FORK_EPOCH"])
    files = lambda: glob.glob(w.path("pool", "deposits", "*", "*.json"))
    w.found(NEW, FIRST)
    w.pool(NEW, "plan", "--validators", "1", guardian=False)
    if DRAFT:
        w.pool(NEW, "create", "--draft", "d.json", guardian=False, must=False)
        w.pool(NEW, "sign", "d.json", "--yes")
    else:
        w.stop(["dave"])
        w.pool(NEW, "create", "--timeout", "3s", must=False)
        w.start(NEW, ["dave"])
    need(lambda: w.epoch() < izar and not files(), "the order is unfinished before the fork", 0)
    need(lambda: w.epoch() > izar, "Izar comes", 300)
    w.pool(NEW, "create", must=False)
    if not CONTROL:
        say(w.pool(NEW, *(["apply", "d.json"] if DRAFT else ["resume"]), guardian=False, must=False).stdout)
    say("epoch", w.epoch(), "with Izar in", izar, "has these files of deposits:", [os.path.relpath(f, w.root) for f in files()])
    return int(bool(files()))


main(check, slot=1)
