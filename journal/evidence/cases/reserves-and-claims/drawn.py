#!/usr/bin/env python3
"""drawn.py FAMILY SEED OUT: draws a scenario, runs it as real processes, and judges its record. Exits 1 on a breach.

ahead: power cuts, full and slow disks, and killed workers, between a slot's start and its vote.
reserves: under Izar, two or three members are down at once, and come back with old disks, beside a liar.
flips: the same, but each start is of this release or of the one in $SPLITKEY_OLD_BIN, by chance. upgrades: from that to this, once.
Two honest partials on different values are a breach, and so are two uses of a leaf with two honest members each. The audit says the rest, in OUT.txt.
"""
import collections, glob, itertools, json, os, random, shutil, subprocess, sys, time
import yaml

family, seed, out = sys.argv[1:]
BIN, r, SLOTS = os.path.abspath(os.environ.get("SPLITKEY_BIN", "bin")), random.Random(family + seed), int(os.environ.get("SLOTS", 72))
s = dict(name=family, seed=int(seed), validators=24, operators=4, committee_sizes={4: 1}, slots=SLOTS, slot_ms=2000, slots_per_epoch=4,
         deadline_ms=1800, block_kb=8, own_blocks=True, proposal_share=0.1, block_ms=[300, 600], events=[])


def event(at, length, who, do, **more):
    s["events"].append({"at": round(at, 3), "who": {"ids": who}, "do": do} | ({"for": round(length, 3)} if length else {}) | more)


def old_disk(): return r.choice([dict(disk="stale", stale_slots=r.choice([1, 3, 9])), dict(disk="empty"), dict(disk="power_loss"), {}])


has_liar = int(seed) % 2
if has_liar:  # beside one that equivocates, no reserve signs
    event(0, 0, [4], "lie", how=r.choice(["equivocate", "equivocate", "replay"]) if family == "ahead" else "replay")
honest = [1, 2, 3] if has_liar else [1, 2, 3, 4]
if family == "ahead":
    for slot in range(2, SLOTS - 4, 4):
        a = r.choice(honest)
        cut = lambda at: event(at, r.uniform(0.02, 0.2), [a], "kill", disk="power_loss")
        r.choice([lambda: cut(slot + r.uniform(0.01, 0.5)), lambda: cut(slot + r.uniform(0.3, 0.9)),
                  lambda: (event(slot - r.uniform(0, 0.2), r.uniform(0.1, 0.35), [a], "full_disk"), cut(slot + 0.7)),
                  lambda: (event(slot + 0.05, 0.6, [a], "full_disk"), cut(slot + 0.7)),
                  lambda: (event(slot - 0.1, 0.7, [a], "slow_disk", delay_ms=r.choice([400, 800, 1300])), cut(slot + 0.65)),
                  lambda: event(slot + r.uniform(0.02, 0.3), 0.05, [a], "kill", only="worker")])()
        event(slot + 0.3, 1.5, [1, 2, 3, 4], "bait", **{"with": r.choice(["double", "surround"])}) if r.random() < 0.3 else None
else:  # a period has 16 slots, and the lanes are so wide that each earlier period's leaves are reserves
    s |= dict(gloas_epoch=0, heze_epoch=0, izar_epoch=0, validators=2, proposal_share=0.5, slots_per_epoch=2, slot_ms=2500, deadline_ms=2200,
              builder_share=0.5)
    slot = 2
    while slot < SLOTS - 5:
        at, (a, b, c) = slot + r.random(), r.sample(honest, 3)
        who = [a] if slot < 16 else r.choice([[a, b], [a, b], [a, b], [a], [a, b, c] if slot > SLOTS - 20 else [a]])
        for o in who:
            event(at + r.uniform(0, 0.1), r.uniform(0.15, 0.5), [o], "kill", **old_disk())
        r.choice([lambda: event(at + 1.5, 2, [1, 2, 3, 4], "bait", **{"with": "proposal"}),
                  lambda: event(at + 3, r.uniform(0.45, 0.9), [r.choice([a, c])], "pause"), lambda: 0, lambda: 0])()
        slot += r.choice([6, 7, 8])

yaml.safe_dump(s, open(out + ".yaml", "w"), default_flow_style=None)
installed, mixes = BIN, family in ("flips", "upgrades")


def install(release):
    for program in "devnet", "splitkey":
        os.link(f"{out}.programs/{release}/{program}", f"{installed}/next")
        os.rename(f"{installed}/next", f"{installed}/{program}")


if mixes:
    installed, releases = os.path.abspath(out + ".programs/installed"), itertools.cycle(["new", "old"])
    shutil.copytree(BIN, out + ".programs/new"), shutil.copytree(os.environ["SPLITKEY_OLD_BIN"], out + ".programs/old")
    os.makedirs(installed), install("old")
run = subprocess.Popen([BIN + "/devnet", "run", out + ".yaml", "--out", out, "--keys", "dealer"] + ["--operators-from", installed] * mixes,
                       stdout=open(out + ".txt", "w"), stderr=subprocess.STDOUT)
while mixes and run.poll() is None and not os.path.exists(out + "/cluster.json"):
    time.sleep(0.1)
if mixes and run.poll() is None:
    time.sleep(0.2)
    c = json.load(open(out + "/cluster.json"))
    time.sleep(max(0, (c["genesis_ms"] + c["first_slot"] * c["slot_ms"]) / 1000 - time.time()))
    install(next(releases))
    while family == "flips" and run.poll() is None:
        time.sleep(r.uniform(0.5, 6))
        install(next(releases)), time.sleep(r.uniform(0.2, 1.5)), install(next(releases))
audit = run.wait()
shutil.rmtree(out + ".programs", ignore_errors=True)


def rows(pattern): return [json.loads(line) for path in glob.glob(f"{out}/{pattern}") for line in open(path) if line.endswith("\n")]


values, spans, uses = (collections.defaultdict(set) for _ in range(3))
partials = [p for p in rows("partials/*.jsonl") if p["message"] and p["from"] in honest]
for p in partials:
    values[p["validator"], p["kind"], p["message"]["slot"]].add(json.dumps(p["message"], sort_keys=True))
    if p["kind"] == "attestation":
        spans[p["validator"], p["from"]].add((int(p["message"]["source"]["epoch"]), int(p["message"]["target"]["epoch"]), p["message"]["slot"]))
used = [u for u in rows("uses/*.jsonl") if u["from"] in honest]
for u in used:
    uses[u["validator"], u["leaf"], u["signing_root"], u["randomizer"]].add(u["from"])
sharing = [(a, b) for a, b in itertools.combinations(uses, 2) if a[:2] == b[:2] and uses[a] & uses[b]]
clash = lambda a, b: a[1] == b[1] or a[0] < b[0] and b[1] < a[1] or b[0] < a[0] and a[1] < b[1]
breaches = [f"two values for {k}" for k, v in values.items() if len(v) > 1] + [f"two uses of {a[:2]}" for a, b in sharing if min(len(uses[a]), len(uses[b])) > 1]
breaches += [f"clashing votes of {k}" for k, v in spans.items() if any(clash(*pair) for pair in itertools.combinations(v, 2))]
votes = [u for u in used if u["kind"] == "attestation"]  # their leaves date the others
is_old = lambda u: u["kind"] != "attestation" and u["leaf"] < max((a["leaf"] for a in votes if a["slot"] <= u["slot"]), default=0)
print(f"{family} {seed}: audit {audit}, {len(values)} duties, {len(partials)} partials, {len(uses)} uses, {sum(map(is_old, used))} at leaves of an",
      f"earlier period, {len(sharing)} lone ones made again, {len(rows('faults.jsonl'))} faults:", breaches[:6] or "no breach")
sys.exit(bool(breaches or not values))
