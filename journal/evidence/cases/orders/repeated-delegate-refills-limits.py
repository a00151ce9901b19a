#!/usr/bin/env python3
"""`pool delegate --validators 2` is interrupted while it waits for finality. The service then carries out an order.
The owner runs the interrupted command again, as the manual says. The key must not get 2 more. --control repeats it before the order."""
from lib import *


def test(w):
    w.found()
    w.serve_api()
    delegate = ["delegate", "--validators", 2, *GUARDIAN]
    command = w.start("delegate", "splitkey", "pool", *delegate, "--dir", "pool")
    until("the wait for finality", lambda: "finality" in w.read("delegate.log"), 60, 0.05)
    w.stop(command, signal.SIGINT)
    say(w.read("delegate.log").splitlines()[-1])
    if CONTROL:
        w.pool(*delegate)
    say("order-1:", w.ended(w.api("/v1/validators", {"count": 2}, "order-1"))["state"])
    if not CONTROL:
        again = w.run("splitkey", "pool", *delegate, "--dir", "pool")
        say(again.stderr, again.stdout)
    job = w.ended(w.api("/v1/validators", {"count": 2}, "order-2"))
    say("order-2:", job["state"], job.get("error", ""))
    if job["state"] == "done":
        return "a delegation for 2 validators has made %d" % len(w.pool("settings", "list")["validators"])


main(test)
