#!/usr/bin/env python3
"""Two beacon nodes and an execution node all show a sweep in every third slot. One beacon node names wrong rewards."""
from lib import *
SWEEP = 1000


def test(w):
    w.found(slots=4, chain=["--all-duties"])
    w.create(2)
    genesis, mode, seen = int(ask(w.port, "/eth/v1/beacon/genesis")["data"]["genesis_time"]), {}, set()
    first = w.epoch() + 2
    last = first + 3
    w.await_epoch(last + 4)

    def sound(path, body, doc):
        if m := re.search(r"states/(\d+)/validator_balances", path):
            seen.add("balances")
            for row in doc["data"]:
                row["balance"] = str(int(row["balance"]) - SWEEP * (int(m[1]) // 3))
            return True
        changed = False
        for answer in doc if isinstance(doc, list) else [doc]:
            block = answer.get("result")
            if isinstance(block, dict) and "timestamp" in block and "transactions" in block and (int(block["timestamp"], 16) - genesis) % 3 == 0:
                block["withdrawals"] = (block.get("withdrawals") or []) + [dict(index="0x1", validatorIndex=hex(i), address=WITHDRAWAL, amount=hex(SWEEP)) for i in (0, 1)]
                changed = True
        return changed

    def wrong(path, body, doc):
        if "rewards/blocks/" in path and mode["what"] == "blocks":
            for k in "total", "attestations":
                doc["data"][k] = str(int(doc["data"][k]) + mode["by"])
            return True
        if "rewards/sync_committee" in path and mode["what"] == "sync":
            for row in doc["data"]:
                row["reward"] = str(int(row["reward"]) + mode["by"])
            return True
        if "rewards/attestations" in path and mode["what"] == "votes":
            for row in doc["data"]["total_rewards"] + doc["data"]["ideal_rewards"]:
                if int(row["target"]) > 0:
                    row["target"] = str(int(row["target"]) + mode["by"])
            return True
        return sound(path, body, doc)
    good, bad, found = Proxy(w.port, after=sound), Proxy(w.port, after=wrong), []
    for n, (what, by) in enumerate([("none", 0)] + [(what, by) for what in ("blocks", "sync", "votes") for by in (-SWEEP, SWEEP, -7)]):
        mode.update(what=what, by=by)
        a, b = (good, bad) if n % 2 else (bad, good)
        r = w.final_report(first, last, "validator", "--accounts", "a%d" % n, "--beacon", a.url, "--beacon", b.url, "--execution", good.url)
        differences = [] if "error" in r else w.differences(r)
        say(what, by, seen, r.get("error", {}).get("message", "booked")[:500], differences[:2])
        found += differences
    return found[:3]


main(test)
