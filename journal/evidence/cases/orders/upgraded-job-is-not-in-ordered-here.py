#!/usr/bin/env python3
"""v0.3.0 leaves a job unfinished, since a member is down. The pool upgrades, and repeats it. Later it loses pool.db, "a cache".
The job must still finish. --control orders the job with the new programs. SPLITKEY_OLD_BIN names those of v0.3.0."""
from lib import *


def test(w):
    w.found()
    w.bin = BIN if CONTROL else OLD
    w.pool("delegate", "--validators", 20, *GUARDIAN)
    w.serve_api("--timeout", "3s")
    order = lambda: w.api("/v1/validators", {"count": 2}, "order-17")
    job = order()
    until("the wait for finality", lambda: "finality" in w.api("/v1/jobs/" + job["id"]).get("step", ""), 60, 0.05)
    w.stop(w.operators["dave"], signal.SIGKILL)
    say("first:", w.ended(job)["state"])
    w.stop(w.service)
    w.bin = BIN
    w.serve_api("--timeout", "3s")
    say("repeated after the upgrade:", w.ended(order())["state"])
    w.stop(w.service)
    say("ordered-here.json exists:", os.path.exists(w.path("pool/ordered-here.json")))
    if "--shared" in sys.argv:
        w.write("pool/pool.yaml", w.read("pool/pool.yaml") + "\nstore: %s\n" % w.postgres("staking")[0])
    else:
        for file in glob.glob(w.path("pool/pool.db*")):
            os.remove(file)
    w.start_operator("dave")
    w.await_epoch(w.epoch() + 5)
    w.serve_api()
    for _ in range(3):
        job = w.ended(order())
    if job["state"] != "done":
        w.stop(w.service)
        say("pool create:", w.pool("create", *GUARDIAN, check=False), "pool resume:", w.pool("resume", check=False))
        return "the job can never finish: %s" % job["error"]


main(test)
