#!/usr/bin/env python3
"""An API job waits for finality, and the owner discards its validators. No client repeats the request.
--control: the chain finalises, and the job has failed for a member's dead execution node."""
from lib import *


def check(w):
    w.found(4)
    must(w.pool("delegate", "--validators", 20, guardian=True))
    need(w.start_server("--timeout", "3s"), "no service")
    final = w.ask("/", dict(jsonrpc="2.0", id=1, method="eth_getBlockByNumber", params=["finalized", False]))["result"]["number"]
    who, fault = ("dave", "no_el") if CONTROL else ("all", "final:" + final)
    w.set_node(who, fault)
    w.await_epoch(w.epoch() + 5)
    id = w.api("/v1/validators", dict(count=2), "order-17")["doc"]["id"]
    job = lambda: w.api("/v1/jobs/" + id)["doc"]
    need(until(lambda: (j := job())["state"] == "failed" or "to finalise" in j.get("step", ""), 60, 1), "the job neither waits nor fails")
    threading.Timer(8, w.set_node, (who, None)).start()
    need(must(show(w.pool("discard", guardian=True)))["discarded"] == 2, "nothing was discarded")
    is_done = until(lambda: job()["state"] == "done", 90, 1)
    print("the job is", job()["state"], "and the delegation has created", must(w.pool("delegations"))["delegations"][0]["created"])
    return is_done


script(check, slot=1)
