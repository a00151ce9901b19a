#!/usr/bin/env python3
"""mixed-releases.py EARLIER_BIN SCENARIO OUT [FLAG...] runs a scenario on an earlier release's devnet.
Each operator that the scenario kills comes back as the programs in $SPLITKEY_BIN."""
import json, os, shutil, subprocess, sys, tempfile, time

earlier, scenario, out, *flags = sys.argv[1:]
with tempfile.TemporaryDirectory() as installed:
    shutil.copytree(earlier, installed, dirs_exist_ok=True)
    shutil.copytree(os.environ["SPLITKEY_BIN"], installed + "/next")
    run = subprocess.Popen([installed + "/devnet", "run", scenario, "--out", out, *flags])
    while run.poll() is None and not os.path.exists(out + "/cluster.json"):
        time.sleep(0.1)
    time.sleep(0.2)
    c = json.load(open(out + "/cluster.json"))
    time.sleep(max(0, (c["genesis_ms"] + c["first_slot"] * c["slot_ms"]) / 1000 - time.time()))
    for program in "devnet", "splitkey":
        os.rename(f"{installed}/next/{program}", f"{installed}/{program}")
    sys.exit(run.wait())
