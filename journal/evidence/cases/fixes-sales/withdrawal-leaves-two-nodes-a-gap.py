#!/usr/bin/env python3
"""A validator withdraws 0.001 ETH in a slot whose block it proposes. The first of two nodes takes that off the block's reward.
The books must be the chain's, with no gap. --control: both nodes are sound.
The simulated chain lists no validator's withdrawal in its payloads, so a proxy adds it, as a real execution node has it."""
from lib import *

GWEI = 10**6


def test(w):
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
        if "/rewards/blocks/" in path and not CONTROL:
            if int(ask(w.port, "/eth/v1/beacon/headers/" + path.rsplit("/", 1)[1])["data"]["header"]["message"]["slot"]) == paid:
                for field in "total", "attestations":
                    document["data"][field] = str(int(document["data"][field]) - GWEI)
                edits.append(document["data"])
                return True

    block = ask(w.port, "/eth/v1/beacon/blinded_blocks/" + ask(w.port, "/eth/v1/beacon/headers/%d" % paid)["data"]["root"])
    payload = block["data"]["message"]["body"]["execution_payload_header"]["block_hash"]

    def listing(path, body, document):
        shown = document.get("result") if isinstance(document, dict) else None
        if isinstance(shown, dict) and shown.get("hash") == payload:
            shown["withdrawals"].append({"index": "0x0", "validatorIndex": "0x0", "address": WITHDRAWAL, "amount": hex(GWEI)})
            return True

    nodes = ["--beacon", Proxy(w.port, None, after).url, "--beacon", w.url, "--execution", Proxy(w.port, None, listing).url]
    report = w.final_report(epoch, epoch, "validator", *nodes)
    say("slot", paid, "by the first node:", edits[:1])
    if report.get("gaps") or "error" in report:
        return "a gap: %s" % (report.get("gaps") or report["error"])
    return w.differences(report)


main(test)
