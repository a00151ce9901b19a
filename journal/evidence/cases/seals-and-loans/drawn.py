#!/usr/bin/env python3
"""drawn.py FAMILY SEED OUT: draws a scenario, runs it as real processes, and judges its record. Exits 1 on a breach.

stalls: short stalls under Izar. notes: those, restores and frozen nodes. behind: a lender whose clock falls back unnoticed,
as a snapshot's does; it must lend nothing. loans: silent nodes beside wrong clocks and large envelopes.
clocks: restores with wrong clocks, over links that break. ballots: split heads. mixed: the same, beside v0.3.1 ($SPLITKEY_OLD_BIN).
It is stricter than the audit: two honest partials on different values, or two uses of a leaf by one member, are a breach.
"""
import collections, glob, itertools, json, os, random, subprocess, sys
import yaml

family, seed, out = sys.argv[1:]
BIN, r, SLOTS = os.path.abspath(os.environ.get("SPLITKEY_BIN", "bin")), random.Random(family + seed), 48
s = dict(name=family, seed=int(seed), validators=16, operators=4, committee_sizes={4: 1}, slots=SLOTS, slot_ms=3000, slots_per_epoch=4,
         deadline_ms=2400, block_kb=8, own_blocks=True, proposal_share=0.75, gloas_epoch=0, heze_epoch=0, builder_share=0.5, events=[])


def event(at, length, who, do, **more):
    s["events"].append({"at": round(at, 3), "who": {"ids": who}, "do": do} | ({"for": round(length, 3)} if length else {}) | more)


def restore(at, who):
    disk = r.choice([dict(disk="stale", stale_slots=r.choice([0.5, 1, 3, 9])), dict(disk="empty"), dict(disk="power_loss"), {}])
    event(at, r.uniform(0.02, 0.3), who, "kill", **disk)


def bait(at): event(at, 1.5, [1, 2, 3, 4], "bait", **{"with": r.choice(["double", "proposal", "surround"])})


event(0, 0, [4], "lie", how=r.choice(["equivocate", "equivocate", "mixed", "replay", "withhold"]))
if family in ("notes", "stalls") or family in ("loans", "clocks", "behind") and int(seed) % 2:
    s |= dict(izar_epoch=0, validators=4, proposal_share=0.4)
if family == "behind":
    s |= dict(validators=16, proposal_share=1)
if family == "loans" and int(seed) % 2 == 0:
    s |= dict(block_kb=400, blobs=2, builder_share=0)
if family in ("ballots", "mixed"):
    s |= dict(operators=8, committee_sizes={4: 1, 7: 1}, validators=48, slot_ms=2000, deadline_ms=1800, proposal_share=0.2, block_ms=[200, 660],
              import_spread_ms=250, sync_committee=8, network=dict(rtt_ms=[[4, 40], [40, 4]], jitter_ms=15))
if family == "mixed":  # a killed operator comes back upgraded
    for i, o in enumerate(r.sample(range(1, 9), 6)):
        event(1.3 + 6 * i, 0.1, [o], "kill")
for slot in range(3 if int(seed) < 10 else 1, SLOTS - 4, 4):  # from 3, most starts cost an epoch
    at, (a, b, c) = slot + r.random(), r.sample([1, 2, 3], 3)
    if family == "stalls":
        event(at, r.uniform(0.4, 0.95), r.choice([[a], [a], [a, b], [a, b, c]]), "pause")
        r.choice([lambda: event(slot - 1, 1, [a], "frozen_node", freeze_ms=r.choice([600, 2000])), lambda: bait(at), lambda: 0, lambda: 0])()
    elif family == "behind":
        if slot % 8 < 4:
            event(slot, 6, [a], "beacon_down")
            for i in range(4):  # each step is too small for a start
                event(slot + 1.5 + i, 4.5 - i, [a], "clock", offset_ms=-450)
    elif family == "notes":
        event(at, r.uniform(0.4, 1.6), r.choice([[a], [a], [a, b], [a, b, c]]), "pause")
        r.choice([lambda: event(at - 1, 3, [a], "frozen_node", freeze_ms=r.choice([600, 2600])), lambda: restore(at + r.random(), [c]),
                  lambda: event(at + 1.7, 0.4, [a], "pause"), lambda: bait(at), lambda: event(at, 2, [c], "fork"), lambda: 0])()
    elif family == "loans":
        event(slot, 3, r.choice([[a], [a], [a, b]]), *r.choice([["frozen_node"], ["beacon_down"]]))
        s["events"][-1] |= dict(freeze_ms=2600) if s["events"][-1]["do"] == "frozen_node" else {}
        r.choice([lambda: [event(at + i / 4, 2.5 - i / 4, [a], "clock", offset_ms=-600) for i in range(r.randint(1, 4))],
                  lambda: event(at, 2, [r.choice([a, c])], "clock", offset_ms=r.choice([-4000, -700, 700, 3000])),
                  lambda: event(at, r.uniform(0.1, 1.2), [a], "pause"), lambda: restore(at, [a]), lambda: 0])()
        r.choice([lambda: event(slot, 3, [c, 4], "bait", **{"with": "proposal"}), lambda: 0])()
    elif family == "clocks":
        restore(at, [a]), bait(at)
        event(at, r.uniform(1, 3), [a], "clock", offset_ms=r.choice([-12000, -3000, -900, 900]))
        event(at - 1, 3, [b], "flap", down_ms=r.choice([700, 2500]), up_ms=900, peers={"ids": [a, c]})
    else:
        for _ in range(2):
            event(at, 3, r.sample([1, 2, 3, 5, 6, 7, 8], r.randint(1, 3)), "late_block", lag_ms=r.choice([150, 400, 900, 2500]))
        r.choice([lambda: event(at, 2, [a], "slow", delay_ms=r.choice([100, 300])), lambda: event(at, 2, [a, 5], "fork"),
                  lambda: event(at, 0.3, [a], "pause"), lambda: event(at, 1.2, [a, 6], "partition"), lambda: bait(at)])()

yaml.safe_dump(s, open(out + ".yaml", "w"), default_flow_style=None)
command = [BIN + "/devnet", "run", out + ".yaml", "--out", out, "--keys", "dealer"]
if family == "mixed":
    mixer = os.path.dirname(os.path.abspath(__file__)) + "/../fixes-halts/mixed-releases.py"
    command = [sys.executable, mixer, os.environ["SPLITKEY_OLD_BIN"], out + ".yaml", out, "--keys", "dealer"]
audit = subprocess.run(command, stdout=open(out + ".txt", "w"), stderr=subprocess.STDOUT, env=os.environ | {"SPLITKEY_BIN": BIN}).returncode


def rows(pattern): return [json.loads(line) for path in glob.glob(f"{out}/{pattern}") for line in open(path) if line.endswith("\n")]


values, spans, uses = (collections.defaultdict(set) for _ in range(3))
partials = [p for p in rows("partials/*.jsonl") if p["message"] and p["from"] != 4]
for p in partials + [x for x in rows("submissions.jsonl") if "invalid" not in x["verdict"]]:
    values[p["validator"], p["kind"], p["message"]["slot"]].add(json.dumps(p["message"], sort_keys=True))
    if p["kind"] == "attestation":
        spans[p["validator"], p.get("from")].add((int(p["message"]["source"]["epoch"]), int(p["message"]["target"]["epoch"]), p["message"]["slot"]))
for u in rows("uses/*.jsonl"):
    if u["from"] != 4:
        uses[u["validator"], u["leaf"], u["from"]].add((u["signing_root"], u["randomizer"]))
clash = lambda a, b: a[1] == b[1] or a[0] < b[0] and b[1] < a[1] or b[0] < a[0] and a[1] < b[1]
breaches = [f"two values for {k}" for k, v in values.items() if len(v) > 1] + [f"two uses of {k}" for k, v in uses.items() if len(v) > 1]
breaches += [f"clashing votes of {k}" for k, v in spans.items() if any(clash(*pair) for pair in itertools.combinations(v, 2))]
c, faults = json.load(open(out + "/cluster.json")), rows("faults.jsonl")
lent = collections.Counter()  # by how far the lender's clock was off
for who, slot in {(p["from"], int(p["message"]["slot"])) for p in partials if p["kind"] == "proposal"}:
    held = [f for f in faults if f["operator"] == who and f["from_ms"] <= c["genesis_ms"] + slot * c["slot_ms"] + 50 < f["to_ms"]]
    if any(f["do"] == "beacon_down" or f.get("freeze_ms") == 2600 for f in held):
        lent[sum(f.get("offset_ms", 0) for f in held)] += 1
breaches += [f"a loan by a clock that is {-off} ms behind" for off in lent if off <= -1000]
print(f"{family} {seed}: audit {audit}, {len(values)} duties, {len(partials)} partials, {len(uses)} uses, {len(faults)} faults, loans {dict(lent)}:", breaches[:6] or "no breach")
sys.exit(bool(breaches or not values))
