#!/usr/bin/env python3
"""Erin leaves Dave's provider, and the pool takes her new record. A client then orders five validators.
--mend: Alice dies instead, and auto-replace must seat a spare. --control: Erin has had her own provider from the start."""
from lib import *

MEND = "--mend" in sys.argv


def check(w):
    alice, *_, erin, _ = w.found(6, operator_flags=lambda name: ("--label", "provider=dave") * (name == "erin" and not CONTROL))
    erin.stop(), must(erin.cli("record", "--label", "provider=elsewhere")), erin.start()
    must(w.pool("add", "erin/record.json"))
    print("the pool's labels:", {o["name"]: o["hard_labels"]["provider"] for o in must(w.pool("labels"))["operators"]})
    if MEND:
        key, = w.create(1, "--committee", "alice,bob,carol,dave")
        need(w.attest([key] + w.create(2, "--committee", "bob,carol,dave,frank"), 60), "no votes")
        must(w.pool("rule", "--spares", "erin,frank", "--after", "5s", guardian=True)), w.start_server("--mend", "--timeout", "3s"), alice.kill()
        replaced = until(lambda: w.status()[key]["generation"], 75, 3)
        print(open(w.path("serve.log")).read()[-700:])
        return not replaced
    must(w.pool("delegate", "--validators", 100, guardian=True)), w.start_server()
    for _ in range(3):
        id = w.api("/v1/validators", dict(count=5), "order-17")["doc"]["id"]
        job = need(until(lambda: (job := w.api("/v1/jobs/" + id)["doc"])["state"] in ("done", "failed") and job, 180, 1), "the job does not end")
        print("the job is", job["state"], job.get("error", ""))
    return job["state"] != "done"


script(check, slot=1)
