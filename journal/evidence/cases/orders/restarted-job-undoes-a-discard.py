#!/usr/bin/env python3
"""The owner stops the service during a job, as the manual says for an urgent command, discards the job's validators, and starts
the service again. No client repeats the request. --control leaves the service running, and discards while the job pauses."""
from lib import *


def test(w):
    w.found(nodes=w.execution_proxy)
    w.pool("delegate", "--validators", 20, *GUARDIAN)
    created = lambda: int(w.pool("delegations")["delegations"][0]["created"])
    w.serve_api("--timeout", "3s")
    w.stall()
    w.await_epoch(w.epoch() + 7)
    job = w.api("/v1/validators", {"count": 2}, "order-17")
    job = until("the pause", lambda: (j := w.api("/v1/jobs/" + job["id"])) and ("to finalise" in j.get("step", "") or "ended" in j) and j, 90)
    if "ended" in job:
        raise SetupFailed(job)
    if not CONTROL:
        w.stop(w.service)
    threading.Timer(8, setattr, (w, "final", None)).start()
    if w.pool("discard", *GUARDIAN)["discarded"] != 2:
        raise SetupFailed("nothing was discarded")
    if not CONTROL:
        w.serve_api("--timeout", "3s")
    job = w.ended(job)
    say("the job is", job["state"], job.get("error", ""), "and the delegation has created", created())
    if job["state"] == "done":
        return "the discarded validators were made, with %d deposits" % len(w.api("/v1/jobs/%s/deposits" % job["id"]))


main(test)
