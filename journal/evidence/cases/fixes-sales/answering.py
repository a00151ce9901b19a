#!/usr/bin/env python3
"""Runs the case of a sale that its first argument names. If the payouts ask whose an account is, it tells them, as an owner would."""
import os, re, runpy, sys

case = sys.argv.pop(1)
sys.path.insert(0, os.path.dirname(os.path.abspath(case)))
import lib

OWNERS, report = {"0x" + "55" * 20: "seller", "0x" + "56" * 20: "seller", "0x" + "66" * 20: "buyer"}, lib.World.report


def answering(w, *args, **how):
    r = report(w, *args, **how)
    asked = set(re.findall(r"gwei went to (0x\w+)", r.get("error", {}).get("message", "")))
    if not asked:
        return r
    lib.say(r["error"]["message"])
    if os.path.exists(w.path("payouts.csv")):
        raise lib.SetupFailed("the payouts have failed, and their file is there")
    return report(w, *args, *("--customers-account=%s=%s" % (a, OWNERS[a]) for a in asked), **how)


lib.World.report = answering
runpy.run_path(case)
