#!/usr/bin/env python3
"""lab.py SCENARIO FOLDER PROMISE...: `devnet run`, which also records the partial signatures. Judges that record by rules of its own, and tries the audit.

The named promises are those that the scenario aims at. They hold if the project's audit passes too.
"""
from drive import *
from collections import defaultdict

scenario, out, *aims = sys.argv[1:]
devnet = lambda *args, **options: subprocess.run([BIN + "/devnet", *args], **options).returncode
read = lambda name: [json.loads(line) for path in glob.glob(f"{out}/{name}.jsonl") for line in open(path) if line.endswith("\n")]


def claim(promises, held, text):
    print(json.dumps(dict(kind="claim", promises=promises.split(), held=bool(held), text=text)), file=open(out + "/record.jsonl", "a"))
    print("held  " if held else "BROKEN", promises, text, flush=True)


def conflicts(signed, signer):
    """The signers of two blocks for a slot, two votes for a target, or a vote that surrounds another."""
    first, spans, found = {}, defaultdict(set), set()
    for s in signed:
        m = s["message"]
        if first.setdefault((signer(s), s["kind"], m["target"]["epoch"] if "target" in m else m["slot"]), m) != m:
            found.add(signer(s))
        if "target" in m:
            spans[signer(s)].add((int(m["source"]["epoch"]), int(m["target"]["epoch"])))
    return found | {who for who, these in spans.items() for a in these for b in these if a[0] < b[0] and b[1] < a[1]}


code = devnet("run", scenario, "--out", out, "--keys", "dealer")
need(code < 2, "the scenario did not run")
cluster, report, faults = json.load(open(out + "/cluster.json")), json.load(open(out + "/report.json")), read("faults")
members = {v["index"]: set(v["operators"]) for v in cluster["validators"]}
byzantine = {f["operator"] for f in faults if f["do"] in ("lie", "twin")}
is_promised = lambda v, faulty: len(members[v] & faulty) <= (len(members[v]) - 1) // 3
start = lambda slot: cluster["genesis_ms"] + int(slot) * cluster["slot_ms"]


def deadline(kind, slot):
    ms = [f["deadline_ms"] for f in cluster["forks"] if f["epoch"] <= int(slot) // cluster["slots_per_epoch"]][-1]
    return start(slot) + ms / (2 if kind == "proposal" and cluster["ethereum_times"] else 1)


submitted = read("submissions")
signed = [s for s in submitted if "invalid" not in s["verdict"] and is_promised(s["validator"], byzantine)]
slashable = conflicts(signed, lambda s: s["validator"])
claim("B7 B10 P1 P162", not slashable, f"{len(signed)} signatures; these validators are slashable: {sorted(slashable)}")
partials = [p for p in read("partials/*") if p["from"] not in byzantine and p["message"]]
forgetful = {f["operator"] for f in faults if f.get("disk") in ("stale", "empty", "corrupt")}
twice = conflicts([p for p in partials if p["from"] not in forgetful], lambda p: (p["from"], p["validator"]))
claim("B9 P18", not twice, f"{len(partials)} honest partials; these operators with their own disks have signed a conflict for a validator: {sorted(twice)}")
touched = {f["operator"] for f in faults if f["do"] in ("pause", "slow", "clock")}
late = [p for p in partials if p["from"] not in touched and p["at_ms"] > deadline(p["kind"], p["message"]["slot"]) + cluster["max_rtt_ms"] + 750]
claim("B12 P28", not late, f"{len(late)} partials came late")
landed = {(s["kind"], s["validator"], int(s["message"]["slot"])) for s in signed if s["at_ms"] <= deadline(s["kind"], s["message"]["slot"])}
down = lambda slot: {f["operator"] for f in faults if f["do"] not in ("late_block", "pin", "nat") and f["from_ms"] < start(slot + 1) and start(slot) <= (f["to_ms"] or start(slot))}
possible = [(d["kind"], d["validator"], d["slot"]) for d in read("duties") if is_promised(d["validator"], down(d["slot"]))]
if "B11" in aims:
    made = sum(d in landed for d in possible)
    claim("B11", made >= 0.99 * len(possible), f"{made} of the {len(possible)} duties with at most f faulty members landed")
if rest := [p for p in aims if p not in ("B11", "P122")]:
    claim(" ".join(rest), code == 0, f"the audit of {report['landed_eligible']} of {report['eligible']} eligible duties, stressed p99 {report['stressed_latency_ms']['p99']} ms, "
          f"{1000 * report['operator_cpu_s'] / report['duties']:.1f} ms of CPU a duty, {report['operator_rss_mb_max']:.0f} MiB: {report['verdict']} {report.get('reasons') or ''}")
if "P122" in aims:
    whole, votes = open(path := out + "/submissions.jsonl").read(), [s for s in submitted if s["kind"] == "attestation"]
    for vote in votes:  # every copy, since a duty lands by any one of them; the chain's verdicts stay
        vote["signature"] = votes[0]["signature"]
    open(path, "w").write("".join(json.dumps(s) + "\n" for s in submitted))
    codes = [devnet("audit", out, capture_output=True)]
    open(path, "w").write(whole)
    codes += [devnet("audit", out, capture_output=True), devnet("audit", out + "/none", capture_output=True)]
    claim("P122 B6", codes == [1, code, 2], f"the audit of a record with swapped signatures, of the true one and of none exits {codes}")
