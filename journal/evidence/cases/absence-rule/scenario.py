"""Runs a scenario with real processes. Exits 1 if under 99% of the possible duties land.
--control edits the scenario as the case says. --v040 runs v0.4.0's programs."""
import os, re, subprocess, sys, tempfile


def play(name, control):
    programs = os.environ.get("SPLITKEY_V040_BIN", "bin-v0.4.0") if "--v040" in sys.argv else os.environ.get("SPLITKEY_BIN", "bin")
    text = open(os.path.join(os.path.dirname(os.path.abspath(__file__)), name + ".yaml")).read()
    with tempfile.TemporaryDirectory() as folder:
        open(folder + "/s.yaml", "w").write(text.replace(*control) if "--control" in sys.argv else text)
        out = subprocess.run([programs + "/devnet", "run", folder + "/s.yaml", "--keys", "dealer", "--out", folder + "/out"],
                             text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    print(out)
    found = re.search(r"^Possible +(\d+) of (\d+)", out, re.M)
    sys.exit(int(int(found[1]) < 0.99 * int(found[2])) if found else 2)
