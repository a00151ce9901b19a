#!/usr/bin/env python3
"""claims.py lost|stake|race|newcomer|left_out: tries to give an imported key a second committee. Exits 1 if one gets it, or a validator is slashed.

lost: the first pool's members are gone, and its owner tries every command. race: two pools import the same keys at once.
stake: that owner consolidates. newcomer: `pool add` of an operator of v0.3.1 ($SPLITKEY_OLD_BIN).
left_out: a takeover on v0.2.0 ($SPLITKEY_V020_BIN) has dropped the import, and its holders upgrade one by one.
"""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../leads-keeper")
from lib import *


def attempt(w, *args, dir="pool", seconds=60, **options):
    try:
        r = w.pool(NEW, *args, dir=dir, must=False, seconds=seconds, **options)
    except subprocess.TimeoutExpired:
        return say(f"pool {args[0]} ({dir}) was killed after {seconds} s")
    print("      " + r.stdout[-700:].replace("\n", "\n      "))
    return r.returncode == 0


def two_pools(w):
    w.found(NEW, FIRST), w.found(NEW, SECOND, dir="other")
    keys = w.keystores("keys", 2)
    w.deposit(*keys)
    open(w.path("list"), "w").write("\n".join(keys) + "\n")
    return keys


def lost(w):
    keys = two_pools(w)
    w.insist(NEW, *w.importing("keys", FIRST))
    w.await_votes(keys)
    shutil.copytree(w.path("keys"), w.path("copies"), ignore=lambda _, names: [n for n in names if not n.startswith("keystore-")])
    taken = lambda *flags: attempt(w, *w.importing("copies", SECOND), *flags, dir="other")
    stop = ["stop", "keys", "--keystore-password-file", "keystore.password", "--export", "history.json", "--yes"]
    w.kill(FIRST[:2])
    if taken() or taken("--risk-slashing", "list"):
        return 1
    for command in stop, ["discard"], ["free", *keys], ["cancel", "--all"], ["resume"], stop:
        attempt(w, *command, seconds=40)
        if taken("--risk-slashing", "list"):
            return 1
    say("the members come back, and the stop ends")
    w.start(NEW, FIRST[:2])
    w.insist(NEW, *stop)
    command = [word for word in w.importing("copies", SECOND) if word != "--no-history"]
    w.insist(NEW, *command, "--history", "history.json", dir="other")
    w.await_votes(keys)
    return w.verdict(2)


def stake(w):
    keys = two_pools(w)
    w.insist(NEW, *w.importing("keys", FIRST))
    w.await_votes(keys)
    w.kill(FIRST), shutil.rmtree(w.path("pool"))
    owner = "0x" + json.load(urllib.request.urlopen(f"{w.url}/eth/v1/beacon/states/head/validators/{keys[0]}"))["data"]["validator"]["withdrawal_credentials"][-40:]
    w.insist(NEW, "withdrawal-address", owner, dir="other")
    w.pool(NEW, "plan", "--validators", "1", "--compounding", "--withdrawal-address", owner, dir="other", guardian=False)
    w.insist(NEW, "create", dir="other")
    data = glob.glob(w.path("other", "deposits", "*", "deposit_data.json"))[0]
    w.deposit(data, "--wait")
    target = "0x" + json.load(open(data))[0]["pubkey"]
    w.insist(NEW, "request", "consolidate", "--outside", "list", "--into", target, dir="other", guardian=False)
    say(w.run(NEW, "devnet", "send", "--chain", w.address, *glob.glob(w.path("other", "requests", "*", "transactions.json"))).stdout)
    w.wait_epochs(2)
    queued = json.load(urllib.request.urlopen(w.url + "/eth/v1/beacon/states/head/pending_consolidations"))["data"]
    say("the chain's queue:", queued)
    return int(len(queued) != len(keys)) | w.verdict(0)


def left_out(w):
    first, node = os.path.abspath(os.environ["SPLITKEY_V020_BIN"]), Node(w)
    w.found(first, SECOND)  # the witnesses
    w.admit(first, FIRST)
    keys = w.keystores("keys", 4)
    w.deposit(*keys)
    shutil.copytree(w.path("keys"), w.path("copies"))
    height = re.search(r"ends with entry (\d+)", w.pool(first, "status", guardian=False, must=False).stdout)[1]
    w.copy("pool", "pool.image")
    w.insist(first, *w.importing("keys", FIRST))
    w.await_votes(keys)
    w.restore(["pool"])
    w.insist(first, "takeover", "--yes", "--witnesses", ",".join(SECOND), "--keep", height)
    w.stop(FIRST + SECOND), w.start(OLD, SECOND), w.start(OLD, FIRST, "--beacon", node.url)
    w.pool(OLD, "payer", guardian=False), w.pool(OLD, "deploy", guardian=False)
    if (r := w.pool(OLD, "migrate", must=False)).returncode:
        say(r.stdout)
        w.insist(OLD, "migrate", *(word for key in keys for word in ("--accept", key)))
    w.wait_epochs(4), w.upgrade(SECOND)
    for name in FIRST[:3]:
        e = w.epoch()
        w.wait_epochs(2)
        say(f"{len(w.voted_after(e))} keys vote")
        if attempt(w, *w.importing("copies", SECOND), seconds=120):
            return 1
        w.stop([name]), w.start(NEW, [name], "--beacon", node.url, "--accept-downtime")
    node.late = True
    w.insist(NEW, *w.importing("copies", SECOND))
    w.await_votes(keys)
    return w.verdict(6)


def race(w):
    keys = two_pools(w)
    shutil.copytree(w.path("keys"), w.path("copies"))
    done = each(lambda p: attempt(w, *w.importing(*p[1:]), "--risk-slashing", "list", dir=p[0], seconds=120),
                [("pool", "keys", FIRST), ("other", "copies", SECOND)])
    w.await_votes(keys)
    held = [json.loads(w.run(NEW, "splitkey", "status", "--dir", n, "--json", must=False).stdout)["validators"] for n in ("alice", "erin")]
    say("imports that succeeded:", done, "seats of alice and erin:", held)
    return int(sum(held) > len(keys)) | w.verdict(2)


def newcomer(w):
    w.found(OLD, FIRST)
    w.upgrade(FIRST)
    for name in "erin", "frank":
        w.init(OLD, [name]), w.serve(OLD, [name]), w.start(OLD, [name])
    attempt(w, "delay", "30s"), attempt(w, "add", "erin/record.json")
    wrong = [attempt(w, "upgrade")]
    w.upgrade(["erin"])
    attempt(w, "upgrade")
    say("the version waits for the delay, and frank runs v0.3.1")
    attempt(w, "add", "frank/record.json")
    time.sleep(35)
    attempt(w, "resume"), attempt(w, "upgrade"), attempt(w, "log", guardian=False), attempt(w, "status", guardian=False)
    w.upgrade(["frank"])
    w.insist(NEW, "upgrade")
    w.init(OLD, ["grace"])
    wrong.append(attempt(w, "add", "grace/record.json"))
    w.serve(OLD, ["grace"]), w.start(OLD, ["grace"])
    wrong.append(attempt(w, "add", "grace/record.json"))
    w.upgrade(["grace"])
    w.insist(NEW, "add", "grace/record.json")
    return int(any(wrong))


main(globals()[sys.argv[1]], slot=2, slots=2)
