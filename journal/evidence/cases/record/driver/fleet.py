#!/usr/bin/env python3
"""fleet.py NAME FOLDER: tours of a fleet that upgrades, of the connectors, and of three orders. See README.md."""
from tours import *


def tour(tours, shapes):
    world = World(sys.argv[2], **shapes.get(sys.argv[1], {}))
    try:
        tours[sys.argv[1]](world)
    finally:
        world.close()


def rpc(w, method, *params): return w.ask("/", dict(jsonrpc="2.0", id=1, method=method, params=params)).get("result")
def rows(w, name, kind): return [r for line in open(w.path(f"chain/{name}.jsonl")) if line.endswith("\n") and (r := json.loads(line))["kind"] == kind]


def lands(w, promises, first, text, kind="attestation"):
    """Each duty of a kind, from an epoch to the present one, has reached the chain by its deadline."""
    w.await_epoch(end := w.epoch() + 1, 0.3)
    due = {(d["validator"], d["slot"]) for d in rows(w, "duties", kind) if first <= d["slot"] // w.per_epoch < end}
    deadline = lambda slot: w.genesis + w.slot * (slot + (1 if kind == "proposal" else 2) / 3)
    missed = due - {(s["validator"], slot) for s in rows(w, "submissions", kind) for slot in [int(s["message"]["slot"])] if s["at_ms"] / 1000 <= deadline(slot)}
    claim(w, promises, due and not missed, f"{len(missed)} of {len(due)} {kind}s missed {text} {sorted({slot for _, slot in missed}) or ''}")


def rolling(w, in_place=False):
    """Three of six run v0.3.1, and upgrade one by one while the pool refreshes keys."""
    old, done = w.found(6)[:3], threading.Event()
    for o in w.operators.values():
        o.stop(), os.mkdir(folder := w.path(o.name + "-bin")), shutil.copy((V031 if o in old else BIN) + "/splitkey", folder)
        o.bin = folder
        o.start()
    w.bin = BIN  # the pool goes first
    keys = w.create(24)
    need(w.attest(keys, 90), "no votes")
    first, codes = w.epoch() + 1, []

    def load():
        while not done.is_set():
            codes.append(w.pool("refresh", *random.sample(keys, 6), guardian=True)["code"])
    (owner := threading.Thread(target=load, daemon=True)).start()
    for o in old:
        w.await_epoch(w.epoch() + 3, random.uniform(0, 4)), must(o.cli("backup", o.name + ".backup"))
        os.remove(o.bin + "/splitkey"), shutil.copy(BIN + "/splitkey", o.bin)
        must(o.cli("restart")) if in_place else (o.stop(), o.start())
        claim(w, "P151", until(lambda: o.get("/readyz")[0] == 200, 30) and os.path.samefile(
            f"/proc/{int(open(w.path(o.name, 'run/worker.pid')).read())}/exe", o.bin + "/splitkey"), o.name + " is ready on the new program")
    done.set(), owner.join(), w.await_epoch(w.epoch() + 2)
    claim(w, "P57", not any(codes), f"the refreshes exit {codes}"), lands(w, "P151 P33 B11", first, "during the upgrade"), unslashed(w, "B7")


def in_place(w): rolling(w, True)


def with_fallbacks(w):
    """Dave is dead, so each duty needs Carol."""
    carol, dave = w.found(4, operator_flags=lambda name: ("--beacon", w.node(NAMES[4 + NAMES.index(name)])))[2:]
    keys = w.create(6)
    need(w.attest(keys, 90), "no votes"), dave.kill(), w.await_epoch(w.epoch() + 1)
    return carol, keys


def beacon(w):
    with_fallbacks(w)
    for who, mode in [("carol", m) for m in ("down", "hang", "syncing", "optimistic")] + [("grace", m) for m in ("down", "hang", "syncing")]:
        w.await_epoch(first := w.epoch() + 1, -0.5), w.set_node(who, mode), w.await_epoch(first + 1, 0.1)
        lands(w, "P40", first, f"with the {'first' if who == 'carol' else 'fallback'} node {mode}"), w.set_node(who, None)


def execution(w):
    carol, keys = with_fallbacks(w)
    head = lambda: int(rpc(w, "eth_getBlockByNumber", "latest", False)["number"], 16)
    for mode in "no_el", "head:", "hang":
        w.set_node("carol", mode + str(head()) * mode.endswith(":")), carol.kill(), w.await_epoch(w.epoch() + 2), carol.start()
        claim(w, "P12 P36", w.attest(keys, 25), f"the start check passes by the fallback, with the first node {mode}"), w.set_node("carol", None)
    first = w.epoch() + 1
    w.set_node("carol", "no_el"), w.set_node("grace", "no_el"), w.await_epoch(first + 3), lands(w, "P41", first, "with no execution node")


def relays(w):
    """The chain's own builder stands for the relay."""
    w.found(4, operator_flags=lambda name: ("--beacon", w.node("fallback")))
    must(w.pool("policy", "--builder", guardian=True)), need(w.attest(w.create(3), 90), "no votes")
    first = w.epoch() + 1
    w.set_node("carol", "down"), must(w.pool("policy", "--fee-recipient", new := "0x" + "33" * 20, "--from-epoch", change := first + 12, guardian=True))
    w.await_epoch(change + 6), lands(w, "P40", first, "with a builder, and a first node down", "proposal")
    blocks = [p for p in w.ask("/lab/books", [first, w.epoch() - 3])["proposals"] if p["source"]]
    blinded = {s["slot"] for s in w.submitted() if s["kind"] == "blinded_blocks"}
    wrong = [p["slot"] for p in blocks if p["fee_recipient"] != (new if int(p["slot"]) // w.per_epoch >= change else FEES)]
    claim(w, "P15 P85", blinded and not wrong, f"{len(blocks)} booked blocks over a change of recipient; {len(blinded)} blinded ones; paid wrongly: {wrong}")


def orders(w):
    """A discard, the withdrawal address's requests, and auto-replace."""
    dave = w.found(5)[3]
    keys = w.create(3, "--committee", "alice,bob,carol,dave")
    must(w.pool("plan", "--validators", 2))
    claim(w, "P69", must(w.pool("discard", guardian=True))["discarded"] == 2 and w.attest(keys, 60) and len(w.status()) == 3, "a plan is discarded, and the keys sign")
    fails(w, "P70", w.pool("request", "withdraw", keys[0], "--amount", 1)), fails(w, "P70", w.pool("request", "consolidate", keys[0], "--into", keys[1]))
    claim(w, "P70", not glob.glob(w.path("pool/requests/*")), "neither has written a file")
    must(w.pool("rule", "--spares", "erin", "--after", "15s", "--pause", "30s", guardian=True)), w.start_server("--mend", *SHORT)
    seats = lambda: {tuple(m["id"] for m in v["members"]) for v in w.status().values()}
    dave.kill(), time.sleep(3), dave.start(), time.sleep(22), claim(w, "P63", seats() == {(1, 2, 3, 4)}, "a short absence unseats nobody")
    dave.kill(), claim(w, "P63", until(lambda: seats() == {(1, 2, 3, 5)}, 70, 3), "the dead member is replaced")


if __name__ == "__main__":
    tour(globals(), dict(rolling=dict(bin=V031), in_place=dict(bin=V031), relays=dict(chain_flags=("--all-duties",)), orders=dict(slot=1)))
