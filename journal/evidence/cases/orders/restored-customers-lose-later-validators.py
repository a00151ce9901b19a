#!/usr/bin/env python3
"""customers.cbor is backed up, a validator is made for another customer, and the file is then damaged. The owner restores it,
as the error says. The store still has the later customer, so that must not be lost. --control moves the file away instead.
--old runs v0.3.0, from SPLITKEY_OLD_BIN."""
from lib import *


def test(w):
    if "--old" in sys.argv:
        w.bin = OLD
    w.found()
    file = w.path("pool/customers.cbor")
    listed = lambda: [v["customer"] for v in w.pool("settings", "list")["validators"]]
    w.create(1, "--customer", "acme")
    shutil.copy(file, w.path("backup.cbor"))
    w.create(1, "--customer", "bolt")
    first = w.epoch()
    os.truncate(file, 100)
    say(w.pool("settings", "list", check=False)["error"]["message"])
    os.remove(file) if CONTROL else shutil.copy(w.path("backup.cbor"), file)
    report = whole(w.final_report(first, first + 1, "customer", "--payouts", "payouts.csv", "--pool-fee", 0, "--operator-fee", 0))
    say({p["name"]: p["payout_gwei"] for p in report["payouts"]["rows"] if p["role"] == "customer"}, report.get("unread"))
    w.pool("plan", "--validators", 1)
    os.remove(file)
    say("after the next plan, the store alone has", listed())
    if "bolt" not in listed():
        return "bolt's validator has no customer, in the file or in the store"


main(test)
