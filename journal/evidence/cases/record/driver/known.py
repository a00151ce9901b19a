#!/usr/bin/env python3
"""known.py NAME FOLDER: tours that stage a known issue each, and claim the promise that it breaks. Each first shows that all is well without the trigger."""
from fleet import *


def beside_a_dead_member(w, count, **options):
    *living, dave = w.found(4, **options)
    keys = w.create(count)
    need(w.attest(keys, 120), "no votes"), dave.kill(), need(w.attest(keys, 90), "no votes by three")
    return living, keys


def reboot(w, o, promises, text):
    """Counts only the slots from two after the return to the epoch's end."""
    o.kill(), need(o.start(), "no start")
    slots = range(first := int((time.time() - w.genesis) / w.slot) + 3, (end := w.epoch() + 1) * w.per_epoch)
    w.await_epoch(end, 1)
    owed = {d["validator"] for d in rows(w, "duties", "attestation") if d["slot"] in slots}
    made = {s["validator"] for s in rows(w, "submissions", "attestation") if int(s["message"]["slot"]) in slots}
    claim(w, promises, len(made) > len(need(owed, "nothing was owed")) / 2, f"{len(made)} of {len(owed)} votes from slot {first} on, {text}")


def nodes(w):
    (alice, bob, carol), keys = beside_a_dead_member(w, 12, operator_flags=lambda name: ("--beacon", w.node(NAMES[4 + NAMES.index(name)])))
    vote = lambda: json.dumps(w.ask(f"/eth/v1/validator/attestation_data?committee_index=0&slot={int((time.time() - w.genesis) / w.slot)}")["data"])
    for issue, who, mode in ("M10", "carol", "stale_once"), ("M68", "grace", "skew"), ("M943", "carol", "stuck:"):
        w.await_epoch(first := w.epoch() + 2, -0.2), w.set_node(who, mode + vote() * mode.endswith(":"))
        votes = w.votes(first + (issue != "M10"))
        w.set_node(who, None), claim(w, "B11", votes > 9, f"{issue}: {votes} of 12 votes beside one dead member and a node that is {mode.strip(':')}")
        claim(w, "P39", (votes := w.votes(w.epoch() + 2)) > 9, f"{votes} of 12 votes two epochs after the last wrong answer")
    unslashed(w, "P7 P9")


def reboots(w):
    (alice, bob, carol), keys = beside_a_dead_member(w, 32)
    w.await_epoch(w.epoch() + 1, 1.5), reboot(w, bob, "P34", "after a reboot within the epoch")
    w.await_epoch(epoch := w.epoch() + 1, -1), bob.kill(), w.await_epoch(epoch, 0.5), reboot(w, bob, "B11", "M14: after a reboot over the epoch's start, beside one dead member")
    claim(w, "P36", w.attest(keys, 50), "it attests in the next epoch")


def moved(w):
    alice, bob, carol, dave = w.found(4)
    keys = w.create(32)
    need(w.attest(keys, 120), "no votes")
    bob.stop(), os.symlink("bob", w.path("elsewhere"))
    bob.home = "elsewhere"
    bob.start(), time.sleep(95), must(alice.cli("restart")), time.sleep(5), dave.kill(), need(w.attest(keys, 60), "no votes by three")
    w.await_epoch(w.epoch() + 1, 1.5), reboot(w, bob, "P34 B11", "M1722: after a moved operator's first reboot, within the epoch")


def seven(w):
    alice, bob, _, _, _, frank, grace, _ = w.found(8)
    keys = w.create(4, "--committee", ",".join(NAMES[:7]))
    need(w.attest(keys, 120), "no votes"), grace.kill(), frank.kill()
    replace = lambda: w.pool("replace", "grace", "--timeout", "5s", guardian=True)
    refused = replace()["code"]
    frank.start(), refused and must(replace()), w.await_epoch(w.epoch() + 8), need(w.attest(keys, 60), "the new committee does not attest")
    alice.kill(), bob.kill(), claim(w, "B11 P27", w.attest(keys, 15), "M25: votes with two of seven dead, after a replacement that a third has missed")


def newcomers(w):
    *_, erin, frank = w.found(6)
    keys = w.create(1, "--committee", old := ",".join(NAMES[:4]))
    need(w.attest(keys, 90), "no votes")
    entries = lambda: w.operators["alice"].log().count("the pool's log has a new entry")
    before = entries()
    w.pool("move", *keys, "--to", "alice,bob,erin,frank", guardian=True,
           meddle=lambda p, _: (until(lambda: entries() >= before + 2, 90, 0.05), erin.kill(), frank.kill(), send(p, signal.SIGINT)))
    need(not frank.running(), "the move has no switch"), w.await_epoch(w.epoch() + 5), w.pool("discard", guardian=True)
    back = w.pool("move", *keys, "--to", old, "--without", "erin", "--without", "frank", *SHORT, guardian=True)
    claim(w, "B15 P57", back["code"] == 0, "C541: a move back, after two new members have died before the handover: " + back["err"][-200:])


def files(w):
    w.found(4)
    must(w.pool("plan", "--validators", 1, "--compounding", "--amount", 40))
    for turn in range(6):
        made = w.pool("create", "--transactions", file := f"wallet-{turn}.json", guardian=True)
        if made["error"] != "needs_wallet":
            break
        for t in json.load(open(w.path(file))):
            sent = rpc(w, "eth_sendRawTransaction", wallet.sign_transaction(t, int(rpc(w, "eth_getTransactionCount", wallet.WALLET, "pending"), 16)))
            until(lambda: rpc(w, "eth_getTransactionReceipt", sent), 20)
    deposits, = must(made)["deposits"]
    claim(w, "P84", True, "a creation goes on after another wallet has sent its files"), claim(w, "P82", deposits["new"], "W1542: the first file of deposits is called new")
    need(w.attest(keys := w.deposit(json.load(open(w.path(deposits["file"])))), 60), "no votes")
    os.mkdir(w.path("second")), [shutil.copy(w.path("pool", f), w.path("second")) for f in ("definition.json", "pool.yaml", "pool.vault")]
    ask = lambda dir: w.pool("request", "withdraw", *keys, "--amount", 1, dir=dir)
    need(until(lambda: ask("pool")["code"] == 0, 30, 3), "no withdrawal is written")
    claim(w, "P81", not must(ask("pool"))["new"], "a repeated withdrawal is not new")
    claim(w, "P81", not ask("second")["doc"].get("new"), "W1423: nor is it in a folder with another store")


SHAPES = dict(nodes=dict(slot=2, slots_per_epoch=4), reboots=dict(slot=1, slots_per_epoch=16), moved=dict(slot=1, slots_per_epoch=16), files=dict(slot=1))

if __name__ == "__main__":
    tour(globals(), SHAPES)
