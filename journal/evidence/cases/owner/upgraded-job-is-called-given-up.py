#!/usr/bin/env python3
"""v0.3.0's service is stopped for the upgrade while a job's order waits for its block, and a member dies. The owner replaces that member,
and starts the new service. The job must go on. --control: the present programs begin the job."""
from lib import *


def check(w):
    dave = w.found(5)[3]
    w.bin = BIN if CONTROL else V030
    must(w.pool("delegate", "--validators", 50, guardian=True))
    need(w.start_server("--timeout", "3s"), "no service"), w.set_node("pool", "slow_tx")
    path = "/v1/jobs/" + w.api("/v1/validators", dict(count=5), "a")["doc"]["id"]
    job = lambda: w.api(path)["doc"]
    need(until(lambda: "block" in job().get("step", ""), 60, 0.05), "the job sent nothing")
    dave.kill(), w.server.terminate(), w.server.wait(), time.sleep(12), w.set_node("pool", None)
    w.bin = BIN
    must(show(w.pool("replace", "dave", guardian=True))), need(w.start_server("--timeout", "3s"), "no new service")
    need(until(lambda: job()["state"] in ("done", "failed"), 120, 1), "the job did not end")
    print(job()["state"], job().get("error"))
    return "given up" in str(job().get("error"))


script(check, slot=1, bin=V030)
