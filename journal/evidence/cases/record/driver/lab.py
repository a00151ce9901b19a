#!/usr/bin/env python3
"""lab.py SCENARIO FOLDER: `devnet run`, for what `devnet chain` cannot stage. It then reads that record itself, and tries the audit (P122)."""
from drive import *

scenario, out = sys.argv[1:3]
devnet = lambda *args, **options: subprocess.run([BIN + "/devnet", *args], **options).returncode
code = devnet("run", scenario, "--out", out)
path = need(glob.glob(out + "/**/submissions.jsonl", recursive=True), "no record")[0]
rows, first = [json.loads(line) for line in open(path)], {}
signed = [s for s in rows if s["kind"] in ("attestation", "proposal")]
twice = [s for s in signed if first.setdefault((s["kind"], s["validator"], s["message"]["slot"]), s["message"]) != s["message"]]
print(f"RESULT devnet run exits {code}; {len(signed)} votes and blocks, {len(twice)} in conflict")
whole, votes = open(path).read(), [s for s in signed if s["kind"] == "attestation"]
for vote in votes:  # every copy, since a duty lands by any one of them; the chain's verdicts stay
    vote["signature"] = votes[0]["signature"]
open(path, "w").write("".join(json.dumps(s) + "\n" for s in rows))
codes = [devnet("audit", out, capture_output=True)]
open(path, "w").write(whole)
codes += [devnet("audit", out, capture_output=True), devnet("audit", out + "/none", capture_output=True)]
print("RESULT", "held" if codes == [1, code, 2] else "BROKEN", f"P122: the audit of a record with swapped signatures, of the true one and of none exits {codes}")
