#!/usr/bin/env python3
"""Two unsent files consolidate one source: the first into A, the second into B. The chain takes the first that is sent, so an exit
of A must be refused. All files are sent in the order of their writing. --control leaves the second file out."""
from lib import *


def test(w):
    w.found(chain=["--withdrawal-epochs", 6])
    source, a, b = w.create(3, "--compounding", "--amount", 100)
    files = [w.pool("request", "consolidate", source, "--into", a)]
    for args in ([] if CONTROL else [("consolidate", source, "--into", b)]) + [("exit", a)]:
        r = w.show("request", *args, "--json")
        if r.returncode or "WARNING" in r.stderr:
            return None
        files.append(json.loads(r.stdout))
    for file in files:
        w.send(file)
        w.await_epoch(w.epoch() + 2)
    until("the source's end", lambda: ether(w, source) < 1, 120)
    w.await_epoch(w.epoch() + 6)
    say("source, A, B:", [(ether(w, k), w.validator(k)["status"]) for k in (source, a, b)])
    if ether(w, b) < 199:
        return "each command gave exit 0, and the source's 100 ETH went into the exiting A, and so out of the stake"


main(test)
