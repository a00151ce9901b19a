#!/usr/bin/env python3
"""An operator's only beacon node is replaced by one that has had no block for some epochs. --control: by one that is syncing."""
from lib import *


def check(w):
    alice, _, _, dave = w.found(4)
    keys = w.create(4)
    need(w.attest(keys, 120), "the validators do not attest")
    dave.kill()
    vote = w.ask(f"/eth/v1/validator/attestation_data?committee_index=0&slot={int((time.time() - w.genesis) / w.slot)}")["data"]
    w.set_node("fallback", "syncing" if CONTROL else "stuck:" + json.dumps(vote))
    need(w.votes(w.epoch() + 3) == 4, "three members do not attest")
    config = open(w.path("alice/config.yaml")).read()
    open(w.path("alice/config.yaml"), "w").write(config.replace(w.node("alice"), w.node("fallback")))
    failures = lambda: [f["found"] for f in alice.cli("doctor", "--quick")["doc"] if (f["check"], f["verdict"]) == ("beacon node", "fail")]
    print("doctor:", need(until(failures, 90, 5), "doctor passes the new node"))
    reload = show(alice.cli("reload"))
    votes = [w.votes(epoch) for epoch in range(w.epoch() + 2, w.epoch() + 6)]
    print("votes of 4 in each epoch:", votes, "problems:", [p["name"] for p in alice.get("/v1/status")[1]["problems"]])
    return reload["code"] == 0 and sum(votes) < 12


script(check)
