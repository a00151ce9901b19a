#!/usr/bin/env python3
"""Dave cheats in the DKG of an API job, is caught, and gets no new seats. Four honest operators remain. --control: he is honest."""
from lib import *


def check(w):
    dave = w.found(5)[3]
    dave.liar = liar_bin()
    dave.stop(), dave.start(), open(w.path("dave.lies"), "w").write("" if CONTROL else "equivocate")
    must(w.pool("delegate", "--validators", 100, guardian=True)), need(w.start_server("--timeout", "4s"), "no server")

    def request(when):
        id = w.api("/v1/validators", dict(count=8), "order-1")["doc"]["id"]
        job = need(until(lambda: (j := w.api("/v1/jobs/" + id)["doc"])["state"] in ("done", "failed") and j, 120, 1), "the job does not end")
        print(when, job["state"], job.get("error"), flush=True)
        return job["state"] == "done"
    if request("The first request:"):
        return need(CONTROL, "nobody cheated") and False
    need(glob.glob(w.path("pool/evidence/*")), "the cheat was not caught"), open(w.path("dave.lies"), "w").close()
    request("Its repeat, with nobody lying:")
    show(w.pool("resume", guardian=True))
    stuck = not request("After `pool resume` with the guardian:")
    for remedy in ["discard"], ["create"], ["bar", "dave"]:
        if show(w.pool(*remedy, guardian=True)) and request(f"After `pool {remedy[0]}`:"):
            break
    return stuck


script(check, slot=1, slots_per_epoch=2)
