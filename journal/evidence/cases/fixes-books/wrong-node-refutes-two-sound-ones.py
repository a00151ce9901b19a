#!/usr/bin/env python3
"""The pool has two sound nodes. A third subtracts from a block's reward what its proposer withdraws in that slot, as a node would that
works from balances. A validator withdraws 0.001 ETH. The books must be right, or have a gap.
--control: the third node's figure is one gwei lower still. --old: v0.3.0, from SPLITKEY_OLD_BIN."""
from lib import *

GWEI = 10**6


def test(w):
    if "--old" in sys.argv:
        w.bin = OLD
    w.found(slots=4, chain=["--withdrawal-epochs", 1])
    [key] = w.create(1, "--customer", "acme", "--compounding")
    w.run("devnet", "deposit", "--chain", w.address, *glob.glob(w.path("pool/deposits/*/deposit_data.json")))  # it now has 64 ETH
    stake = lambda state: int(ask(w.port, "/eth/v1/beacon/states/%s/validators/0" % state)["data"]["balance"])
    until("the request", lambda: "error" not in w.pool("request", "withdraw", key, "--amount", "0.001", check=False), 40, 2)
    w.run("devnet", "send", "--chain", w.address, *glob.glob(w.path("pool/requests/*/transactions.json")))
    until("the withdrawal", lambda: stake("head") == 64 * 10**9 - GWEI, 80)
    paid = next(slot for slot in range(w.slot(), 0, -1) if stake(slot - 1) == 64 * 10**9)
    epoch, edits = paid // w.slots, []

    def after(path, body, document):
        if "/rewards/blocks/" in path:
            if int(ask(w.port, "/eth/v1/beacon/headers/" + path.rsplit("/", 1)[1])["data"]["header"]["message"]["slot"]) == paid:
                for field in "total", "attestations":
                    document["data"][field] = str(int(document["data"][field]) - GWEI - CONTROL)
                edits.append(document["data"])
                return True

    nodes = ["--beacon", w.url, "--beacon", Proxy(w.port).url, "--beacon", Proxy(w.port, None, after).url, "--execution", w.url]
    report = w.final_report(epoch, epoch, "validator", *nodes)
    say("slot", paid, "by the third node:", edits[:1])
    if report.get("gaps") or "error" in report:
        return say("a gap:", str(report.get("gaps") or report["error"])[:600])
    return w.differences(report)


main(test)
