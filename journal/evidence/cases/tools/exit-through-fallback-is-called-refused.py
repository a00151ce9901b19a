#!/usr/bin/env python3
"""The pool's first beacon node answers one exit with 429, as a hosted node's rate limit does. The fallback takes the exit, and the first
hears of it by gossip a second later. The command should not call that exit refused. --control has the first node take it."""
from nodes import *


def check(w):
    first, fallback = Faulty(w), Faulty(w)
    w.found(NEW, FIRST)
    keys = w.create(NEW, FIRST, 2)
    w.await_votes(keys)

    def before_gossip(what, data):
        sent = [at for at, asked, _ in fallback.seen if re.match("POST .*voluntary_exits", asked)]
        if not sent or time.time() > sent[0] + 1:
            return data
        return b'{"data":[]}' if "voluntary_exits" in what else data.replace(b"active_exiting", b"active_ongoing")
    if not CONTROL:
        first.rules = [("POST .*voluntary_exits", 429), ("voluntary_exits|/validators", before_gossip)]
    r = w.run(NEW, "splitkey", "pool", "exit", keys[0], "--yes", "--json", "--dir", "pool", *w.guardian("pool"),
              "--beacon", first.url, "--beacon", fallback.url, "--execution", w.url, must=False)
    say("exit", r.returncode, r.stdout)
    w.wait_epochs(2)
    status = w.api("/eth/v1/beacon/states/head/validators", dict(ids=[keys[0]]))["data"][0]["status"]
    say("the chain shows the validator as", status)
    return int(status != "active_ongoing" and bool(re.search(r'"state": *"refused"', r.stdout)))


main(check)
