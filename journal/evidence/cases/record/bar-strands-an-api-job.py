#!/usr/bin/env python3
"""An API job fails, since a member has no execution node. The owner bars that member, and the client repeats its request.
--control: the owner replaces that member instead."""
from lib import *


def check(w):
    w.found(5)
    must(w.pool("delegate", "--validators", 20, guardian=True))
    need(w.start_server("--timeout", "3s"), "no service")
    w.set_node("dave", "no_el")

    def request():
        id = w.api("/v1/validators", dict(count=5, customer="acme"), "order-17")["doc"]["id"]
        job = need(until(lambda: (job := w.api("/v1/jobs/" + id)["doc"])["state"] in ("done", "failed") and job, 180, 1), "the job does not end")
        print("the job is", job["state"], job.get("error", ""))
        return job["state"]
    need(request() == "failed", "the job has not failed")
    must(show(w.pool("replace" if CONTROL else "bar", "dave", "--timeout", "3s", guardian=True)))
    w.set_node("dave", None)
    if "done" in (request(), request()):
        return False
    show(w.pool("plan", "--validators", 1))
    made = must(w.pool("create", guardian=True))["deposits"][0]
    print("pool create writes", len(json.load(open(w.path(made["file"])))), "of the job's deposits")
    return request() != "done"


script(check, slot=1)
