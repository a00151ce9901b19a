#!/usr/bin/env python3
"""An imported key is stopped, and its four operators, which hold nothing else, are switched off. Later a new folder reports on
epochs long after the stop, for a validator of four other operators. --control leaves the first four running.
--lost-store uses the first folder, without its pool.db."""
from lib import *


def test(w):
    w.found(8)
    key, keystore = w.keystore()
    w.run("devnet", "deposit", "--chain", w.address, key)
    w.create(1, "--committee", ",".join(NAMES[4:]))
    w.pool("import", *keystore, "--no-history", "--committee", ",".join(NAMES[:4]), *GUARDIAN)
    w.await_epoch(w.epoch() + 8)
    say("stopped from epoch", w.pool("stop", *keystore, "--export", "history.json", "--yes", *GUARDIAN)["epoch"])
    w.await_epoch(w.epoch() + 4)
    if not CONTROL:
        for name in NAMES[:4]:
            w.stop(w.operators[name])
    folder = "pool" if "--lost-store" in sys.argv else "second"
    if folder == "pool":
        for file in glob.glob(w.path("pool/pool.db*")):
            os.remove(file)
    else:
        w.second_folder()
    first = w.epoch() + 2
    report = w.final_report(first, first + 3, "operator", folder=folder)
    say("epochs %d to %d:" % (first, first + 3), totals(report, "operator"))
    if report.get("gaps"):
        return "the pool has no accounts: %s" % report["gaps"]
    whole(report)


main(test)
