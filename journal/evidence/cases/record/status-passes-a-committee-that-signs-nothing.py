#!/usr/bin/env python3
"""Alice and Bob catch Dave's false partials, and Bob restarts. Then Carol dies, and Dave withholds his partials. --control: Bob does not restart."""
from lib import *


def check(w):
    alice, bob, carol, dave = w.found(4)
    dave.liar = liar_bin()
    dave.stop(), dave.start()
    keys, lie = w.create(4), lambda how: open(w.path("dave.lies"), "w").write(how)
    conduct = lambda o: next(p["conduct"] for p in o.get("/v1/overview")[1]["peers"] if p["name"] == "dave")
    need(w.attest(keys, 90), "no votes"), carol.kill(), lie("bad_partial")
    need(until(lambda: conduct(alice) == conduct(bob) == "lying", 60, 1), "the lies were not seen"), lie(""), need(w.attest(keys, 30), "no votes by three")
    if not CONTROL:
        must(bob.cli("restart")), need(w.attest(keys, 30), "no votes after the restart")
    lie("false_history"), w.await_epoch(w.epoch() + 3)
    wrong = []
    for _ in range(6):
        status, votes = w.pool("status"), w.votes(w.epoch())
        print(f"epoch {w.epoch() - 1}: {votes} votes. Alice and Bob call Dave {conduct(alice)} and {conduct(bob)}. "
              f"pool status exits {status['code']}: {status['doc']['signing']} {status['doc']['validators'][0]['members']}", flush=True)
        wrong.append(votes == 0 and status["code"] == 0)
    return all(wrong)


script(check)
