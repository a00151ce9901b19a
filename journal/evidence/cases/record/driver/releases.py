#!/usr/bin/env python3
"""releases.py PROGRAMS FOLDER: an earlier release's real programs make a pool, and are killed. This release must find all that they stored."""
from tours import *
import lib

OLD = lib.OLD_BIN = os.path.abspath(sys.argv[1])  # so that its commands get no --json


def seats(o, bin):
    """By the text, since the first releases have no JSON."""
    lib.OLD_BIN = bin
    listed, lib.OLD_BIN = o.cli("validators", bin=bin), OLD
    return sorted(re.findall(r"0x[0-9a-f]{8}", listed["out"])) if listed["code"] == 0 else listed["err"]


def history(o, bin, name):
    must(o.cli("slashing", "export", name := f"{o.name}.{name}.json", "--disk-only", bin=bin))
    return sorted(json.load(open(o.w.path(name)))["data"], key=lambda v: v["pubkey"])


def tour(w):
    *members, erin = operators = w.found(5)
    committee = "--committee", "alice,bob,carol,dave"
    keys, (file, key) = w.create(9, *committee), w.new_keystore()
    must(w.run("devnet", "deposit", "--chain", f"127.0.0.1:{w.chain_port}", key, "--wait", bin=OLD))
    must(w.pool("import", file, *KEYSTORE, "--no-history", *committee, guardian=True))
    need(w.attest(keys := keys + [key], 90), "no votes")
    must(w.pool("replace", "dave", guardian=True)), w.await_epoch(w.epoch() + 8)
    need(w.attest(keys, 60), "no votes after the move")
    must(erin.cli("backup", "old.backup"))
    on_chain = "--execution" in w.pool("status", "--help")["out"]
    w.await_epoch(w.epoch() + 1, random.uniform(0, w.slot * w.per_epoch))
    for o in operators:
        send(o.process, signal.SIGKILL)
    each(Operator.kill, operators)
    voted, holders = w.on_chain(), [*members[:3], erin]

    listed = {o.name: seats(o, OLD) for o in operators}
    claim(w, "P151 B17", all(seats(o, BIN) == listed[o.name] for o in operators) and len(listed["erin"]) >= len(keys), "the five vaults list the same seats")
    stored = {o.name: history(o, OLD, "before") for o in holders}
    claim(w, "P151 B9", all(history(o, BIN, "read") == stored[o.name] for o in holders), "the four stores give the same history")
    covers = lambda k: sum(int(v["signed_attestations"][-1]["target_epoch"]) >= int(voted[k]["last_attested_epoch"]) for h in stored.values() for v in h if v["pubkey"] == k)
    claim(w, "B8 P18", min(map(covers, keys)) >= 3, "three stores have each key's last vote")
    w.bin = BIN
    for o in operators:
        o.bin = BIN
    shutil.rmtree(w.path("erin"))
    works(w, "P147 P153", erin.cli("restore", "old.backup", "--beacon", w.node("erin"), "--execution", w.node("erin"), "--status-listen", f"127.0.0.1:{erin.status_port}"))
    claim(w, "P153 B17", seats(erin, BIN) == listed["erin"], "the earlier release's backup has every seat")
    works(w, "P49", w.run("splitkey", "verify", "pool/cluster.json", "--deposits", "pool/deposits/1/deposit_data.json"))
    must(erin.cli("serve", "pool/definition.json"))
    if not on_chain:
        w.env |= dict(SPLITKEY_EXECUTION=w.node("pool"))
        fails(w, "P154", members[0].cli("run", limit=30))
    for o in operators:
        o.process = w.spawn(o.name, BIN + "/splitkey", "run", "--dir", o.name, *["--accept-downtime"] * (not on_chain))
        need(until(lambda: o.get("/healthz")[0] == 200, 60), o.name + " did not start")
    if not on_chain:
        works(w, "P155", w.pool("migrate", "--stopped", "none", guardian=True))
    for dead in holders[:2]:  # so each of the four signs with each share
        need(w.attest(keys, 60), "no votes on this release"), w.await_epoch(w.epoch() + 3), dead.kill()
        claim(w, "P151 P148 B17", w.attest(keys, 40), f"all {len(keys)} keys vote without {dead.name}"), dead.start()
    need(w.attest(keys, 60), "no votes"), works(w, "P57 P26", w.pool("refresh", "--all", guardian=True)), w.await_epoch(w.epoch() + 6)
    claim(w, "P57", w.attest(keys, 60), "the new shares vote"), unslashed(w, "B7 B9 B10")


world = World(sys.argv[2], slot=1, slots_per_epoch=3, bin=OLD)
try:
    tour(world)
finally:
    world.close()
