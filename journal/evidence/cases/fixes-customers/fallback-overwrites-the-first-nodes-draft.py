#!/usr/bin/env python3
"""The pool's first node is sound throughout. Its fallback serves no rewards of blocks, and gives attestation rewards that are
1,000 gwei too low. The books must be right, or have a gap. --control: the fallback serves the blocks' rewards, and is as wrong.
--old: v0.3.0, from SPLITKEY_OLD_BIN."""
from lib import *


def takes_time(path, body):
    """A real node replays a state for these."""
    if "/rewards/attestations/" in path:
        time.sleep(0.5)


def before(path, body):
    if "/rewards/blocks/" in path and not CONTROL:
        return 500, {"code": 500, "message": "internal error"}


def after(path, body, document):
    if "/rewards/attestations/" in path:
        time.sleep(0.8)
        for row in document["data"]["total_rewards"] + document["data"]["ideal_rewards"]:
            if int(row["target"]) > 1000:
                row["target"] = str(int(row["target"]) - 1000)
        return True


def test(w):
    if "--old" in sys.argv:
        w.bin = OLD
    w.found(slots=4)
    w.create(1, "--customer", "acme")
    nodes = ["--beacon", Proxy(w.port, takes_time).url, "--beacon", Proxy(w.port, before, after).url, "--execution", w.url]
    w.serve(*nodes)
    first = w.epoch() + 2
    w.await_epoch(first + 10)
    report = w.report(first, first + 4, "validator", *nodes)
    if report.get("gaps") or "error" in report:
        return say("a gap:", str(report.get("gaps") or report["error"])[:600])
    return w.differences(report)


main(test)
