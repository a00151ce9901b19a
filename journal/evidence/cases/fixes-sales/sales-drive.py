#!/usr/bin/env python3
"""Several histories of sales. Answers what the payouts ask, and holds them against the chain's own books. Argument: 1 or 2."""
from lib import *
PART = sys.argv[1]
LONG = "é=" * 60
acct = lambda n: "0x" + "%02x" % n * 20
OWNER = {}


def own(n, name):
    OWNER[acct(n)] = name
    return acct(n)


def test(w):
    w.found(chain=["--all-duties"] * (PART == "2"))
    a, b, c, d = keys = w.create(4)
    n = [0]

    def apply(rows, *flags, guardian=True, head="customer,fee_recipient"):
        n[0] += 1
        w.write("f.csv", "pubkey," + head + "\n" + "".join(",".join(r) + "\n" for r in rows))
        r = w.pool("settings", "apply", "f.csv", "--yes", *flags, *GUARDIAN * guardian, check=False)
        say("apply", n[0], "in", w.epoch(), {k: v for k, v in r.items() if k != "changes"})
        return r

    def audit(first, last, label):
        n[0] += 1
        args = "--payouts", "p%d.csv" % n[0], "--pool-fee", 5, "--operator-fee", 2.5
        r = w.final_report(first, last, "validator", *args)
        message = r.get("error", {}).get("message", "")
        asked = set(re.findall(r"gwei went to (0x\w+)", message))
        say(label, first, last, "ASKS" if message else "asks nothing", r.get("error", {}).get("code"), re.sub(r"(0x\w{6})\w+", r"\1", message))
        if asked:
            r = w.report(first, last, "validator", *args, *("--customers-account=%s=%s" % (x, OWNER[x]) if x in OWNER else "--pools-account=" + x for x in asked))
        whole(r)
        got = {}
        for p in w.lab("books", [first, last])["proposals"]:
            if (name := OWNER.get(p["fee_recipient"])) and int(p["wei"]):
                got[name] = got.get(name, 0) + int(p["wei"]) // 10**9
        charged = {p["name"]: int(p["own_recipient_gwei"]) for p in r["payouts"]["rows"] if int(p["own_recipient_gwei"])}
        total = sum(int(p["payout_gwei"]) + int(p["own_recipient_gwei"]) for p in r["payouts"]["rows"]) - sum(int(x["figures"]["total_gwei"]) for x in r["rows"])
        rows = [(x["index"], x["customer"][:9]) for x in r["rows"]]
        say("  OK" if got == charged and not total and len(set(rows)) == len(rows) else "  WRONG %s %s" % (got, charged), total, rows, w.differences(r)[:3], len(got))

    w.serve()
    apply([(a, "ann", own(0x51, "ann")), (b, "bob", own(0x52, "bob")), (c, LONG, own(0x53, LONG)), (d, "dan", "")])
    first = w.epoch() - 2
    w.await_epoch(w.epoch() + 10)
    if PART == "1":
        apply([(a, "eve", own(0x61, "eve")), (b, "fay", ""), (c, LONG, own(0x63, LONG)), (d, "gus", own(0x64, "gus"))])
        w.await_epoch(w.epoch() + 8)
        apply([(a, "ann", acct(0x51)), (b, "bob", acct(0x52))])
        say(w.pool("policy", "--fee-recipient", acct(0x23), *GUARDIAN, check=False))
        w.await_epoch(w.epoch() + 6)
        audit(first, w.epoch(), "plain sales")
        apply([(c, "hal", own(0x73, "hal"))], "--customers-from", first + 5)
        audit(first, w.epoch() + 6, "a backdated sale of a long name")
        if OLD:
            w.bin = OLD
            say("v0.3.0 lists", [r.get("customer", "")[:9] for r in w.pool("settings", "list", check=False).get("validators", [])])
            apply([(d, "ida")], head="customer")
            w.bin = BIN
            audit(first, w.epoch() + 6, "after a sale by v0.3.0")
    else:
        apply([(a, "eve", own(0x61, "eve"))], "--draft", "d.json", guardian=False)
        say(w.pool("sign", "d.json", "--yes", *GUARDIAN, check=False).get("error"), w.pool("apply", "d.json", check=False).get("error"))
        apply([(b, "fay", own(0x62, "fay"))], "--from-epoch", far := w.epoch() + 20)
        apply([(b, "x")], head="graffiti")
        say(w.pool("policy", c, "--fee-recipient", own(0x63, "gus"), *GUARDIAN, check=False).get("error"))
        apply([(c, "gus")], head="customer")
        apply([(d, "hal", own(0x64, "hal"))], "--customers-from", 0)
        audit(first, far + 10, "drafted, dated, in two commands, from epoch 0")


main(test)
