#!/usr/bin/env python3
"""tour.py NAME: checks clauses that the random runs do not reach, while one operator after another is killed or paused, and the ledger reorgs."""
import csv, io, os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *
import wallet

broken = []
def say(promise, held, *detail):
    print("held  " if held else "BROKEN", promise, *([] if held else [re.sub(r"(0x\w{6})\w{20,}", r"\1", str(d))[:900] for d in detail]), flush=True)
    broken.extend([promise] * (not held))
def G(*a, **k): return w.pool(*a, guardian=True, **k)
def again(*a, **k):
    for _ in range(4):
        if (r := w.pool(*a, **dict(guardian=True) | k))["code"] == 0: break
        time.sleep(3)
    return r
def why(r): return r["code"], r["error"], r["err"][-500:]
def log(): return w.pool("log")["doc"]
def members(): return {k: sorted(m["id"] for m in v["members"]) for k, v in w.status().items()}
def causes(**k): return {f["cause"]: f for f in w.pool("status", **k)["doc"]["findings"]}
def kill_at(n): return at_block(w, n, lambda p: send(p, signal.SIGKILL))
def storm(names):
    def run():
        while not calm.is_set():
            o, how = w.operators[random.choice(names)], random.choice(["kill", "pause", "reorg", "reorg"])
            began = time.time()
            if how == "kill": o.kill(), time.sleep(2), o.start()
            elif how == "pause": send(o.process, signal.SIGSTOP), time.sleep(2), send(o.process, signal.SIGCONT)
            else: w.ledger(reorg=random.choice([1, 2]))
            w.note("fault", fault=how, who=[o.name], began=began, detail=None), calm.wait(9)
    global calm; calm = threading.Event(); (t := threading.Thread(target=run, daemon=True)).start()
    return lambda: (calm.set(), t.join())
def job(key, path, body, seconds=120):
    r = w.api(path, body, key)
    until(lambda: r["status"] not in (200, 202) or w.api("/v1/jobs/" + r["doc"]["id"])["doc"]["state"] in ("done", "failed"), seconds, 1)
    return w.api("/v1/jobs/" + r["doc"]["id"])["doc"] if r["status"] in (200, 202) else r["doc"]


def delegation():
    w.found(6); keys = w.create(4); end = storm(["frank"])
    terms = "delegate", "--validators", 4, "--exits", 1, "--operators", "alice,bob,carol,dave,erin"
    must(again(*terms)); counts = lambda: [(d["created"], d["exited"]) for d in w.pool("delegations")["doc"]["delegations"]] if isinstance(w.pool("delegations")["doc"], dict) else [(d["created"], d["exited"]) for d in w.pool("delegations")["doc"]]
    w.start_server("--timeout", "4s")
    a = job("a", "/v1/validators", dict(count=2, customer="=1+1")); a = a if a["state"] == "done" else job("a", "/v1/validators", dict(count=2, customer="=1+1"))
    say("P86 a job within the limits", a["state"] == "done", a); deposits = w.api(f"/v1/jobs/{a['id']}/deposits")["doc"]; w.deposit(deposits)
    say("P86 only listed operators", all(6 not in members()[k] for k in a["pubkeys"]), members())
    must(again(*terms)); say("Q49 a repeat keeps the counts", counts() == [(2, 0)], counts())
    for name, body in dict(count=dict(count=3), size=dict(count=1, size=7), address=dict(count=1, withdrawal_address="0x" + "33" * 20)).items():
        j = job("over-" + name, "/v1/validators", body); say("P86 beyond: " + name, j.get("state") == "failed" or "error" in j, j)
    say("P86 refusals cost nothing", counts() == [(2, 0)], counts())
    for args in ["refresh", keys[0]], ["policy", "--graffiti", "x"], ["top-up", keys[0], "--amount", 1], ["exit", *keys[:2], "--save", "two.json"]:
        r = w.pool(*args); say("P86 a draft for " + args[0], r["error"] == "needs_guardian", why(r))
    j = job("x", "/v1/exits", dict(pubkeys=keys[:1])); j = j if j["state"] == "done" else job("x", "/v1/exits", dict(pubkeys=keys[:1])); say("P86 one exit", j["state"] == "done", j)
    j = job("y", "/v1/exits", dict(pubkeys=keys[1:2])); say("P86 no second exit", j["state"] == "failed", j)
    key = w.api("/v1/delegations")["doc"][0]["key"]; work = w.pool("delegations", key)["doc"]
    say("P88 lists the exits", keys[0] in json.dumps(work) and keys[1] not in json.dumps(work), work)
    for q in "/v1/validators?limit=1&limit=2", "/v1/validators?x=1", "/v1/pool?limit=1", "/v1/jobs?state=nope", "/v1/history?epochs=0x1", "/v1/accounts?epochs=-1", "/v1/validators?limit=1001", "/v1/validators?signing=x", "/v1/validators?cause=nope", "/v1/validators?operator=alice", "/v1/validators?status=Active", f"/v1/jobs/{a['id']}?x=1", "/v1/delegations?x", "/v1/validators?customer=a;b", "/v1/validators?customer=%zz":
        r = w.api(q); say("Q59 " + q[:40], r["status"] == 400, r["status"], r["doc"])
    pages = [v["pubkey"] for o in range(0, 6, 2) for v in w.api(f"/v1/validators?limit=2&offset={o}")["doc"]["validators"]]; say("P182 pages", len(set(pages)) == 6, pages)
    must(again(*terms, "--renew")); say("Q49 --renew", counts() == [(0, 0)], counts())
    j = job("over-count", "/v1/validators", dict(count=3)); j = j if j["state"] == "done" else job("over-count", "/v1/validators", dict(count=3)); say("P111 a failed job goes on", j["state"] == "done", j)
    w.pool("revoke", "--all", "--draft", "revoke.json"); must(w.pool("sign", "revoke.json", "--yes", guardian=True)); must(again("policy", "--graffiti", "later"))
    r = again("apply", "revoke.json", guardian=False); say("P87 an old draft", r["code"] == 0, why(r))
    j = job("z", "/v1/exits", dict(pubkeys=keys[2:3])); say("P87 revoked", j.get("state") != "done", j)
    say("P111 a result outlasts the revocation", w.api(f"/v1/jobs/{a['id']}/deposits")["doc"] == deposits)
    must(again(*terms)); end(); send(w.server, signal.SIGKILL)
    for name in "jobs", "deposits": shutil.rmtree(w.path("pool", name), ignore_errors=True)
    os.remove(w.path("pool/ordered-here.json")); os.remove(w.path("pool/pool.db")); w.start_server("--timeout", "4s")
    j = job("a", "/v1/validators", dict(count=2, customer="=1+1")); say("Q61", j["state"] == "failed" and j["error"]["code"] == "ordered_elsewhere", j)
    r = G("resume"); say("Q34 no deposit for a staked key", not any("0x" + d["pubkey"] in w.on_chain() for f in glob.glob(w.path("pool/deposits/*/deposit_data.json")) for d in json.load(open(f))), why(r))
    text = subprocess.run([BIN + "/splitkey", "pool", "report", "--dir", "pool"], cwd=w.root, env=w.env, capture_output=True, text=True).stdout
    say("P128", "'=1+1" in text and ",=1+1" not in text, text)
    say("B7", not any(v["slashed"] for v in w.on_chain().values()))


def orders():
    w.found(6); keys = w.create(4); end = storm(["frank"]); before = members()
    must(again("bar", "alice")); must(again("labels", "bob", "provider=carol")); say("Q39 no seat moves", members() == before)
    r = again("plan", "--validators", 3, "--batch", "b", guardian=False); planned = json.dumps(r["doc"]); print(why(r)[:2], planned[:300])
    must(again("bar", "alice", "--lift")); must(again("labels", "bob", "provider=")); must(again("bar", "erin"))
    r = again("create", "--batch", "b"); new = {k: m for k, m in members().items() if k not in before}
    say("Q35 a barred member is exchanged", r["error"] == "conflict" or len(new) == 3 and all(5 not in m for m in new.values()), why(r), new)
    must(again("bar", "erin", "--lift")); end()
    G("move", keys[0], "--to", "alice,bob,carol,dave" if before[keys[0]] != [1, 2, 3, 4] else "alice,bob,carol,erin", meddle=kill_at(1)); await_final(w)
    r = w.pool("resume"); say("Q42 resume with no guardian", r["code"] == 0 and members()[keys[0]] != before[keys[0]], why(r))
    G("refresh", keys[1], meddle=at_block(w, 2, lambda p: (send(p, signal.SIGKILL), w.ledger(reorg=1, drop=True)))); began = w.epoch(); generation = w.status()[keys[1]]["generation"]
    r = G("discard"); say("P69", r["code"] == 0 and w.status()[keys[1]]["generation"] == generation and w.attest(keys, 20), why(r))
    if generation == 0:
        say("Q41 listed", "unused_shares" in causes(), causes()); say("Q41 dropped within 20 epochs", until(lambda: "unused_shares" not in causes(), (began + 21 - w.epoch()) * 3, 2), causes())
    lane = log(); w.set_node("pool", "no_logs"); os.remove(w.path("pool/pool.db")); os.remove(w.path("pool/cluster.json"))
    r = w.pool("log"); say("P74 the operators stand in", r["code"] == 0 and r["doc"]["records"] == lane["records"], why(r)); w.set_node("pool", "no_el")
    for args in ["status"], ["log"], ["delegations"], ["settings", "list"], ["waves"], ["policy"], ["withdrawal-address"], ["labels"], ["scorecard"], ["payer"], ["auto-replace"], ["report"], ["rebalance", "--dry-run"]:
        r = w.pool(*args, "--timeout", "3s"); say("Q57 " + args[0], r["code"] != 0 or "unread" in r["doc"] or isinstance(r["doc"], list) and "unread" in r["err"], why(r), r["doc"])
    w.set_node("pool", None); w.operators["alice"].kill()
    for args in ["status"], ["waves"], ["labels"], ["scorecard"], ["rebalance", "--dry-run"]:
        r = w.pool(*args, "--timeout", "3s"); say("Q57 silent operator, " + args[0], "unread" in r["doc"] or "unread" in r["err"], why(r), r["doc"])
    r = w.operators["alice"].cli("status"); say("Q62", r["code"] == 1 and r["error"] == "not_running", why(r)); w.operators["alice"].start()
    a = again("top-up", *keys[:2], "--amount", 2); b = G("top-up", *keys[1:3], "--amount", 2); say("Q58", a["code"] == 0 and b["error"] == "conflict", why(a), why(b))
    must(again("delay", "30s")); address = "0x" + "44" * 20; G("withdrawal-address", address, meddle=kill_at(1)); doc = w.pool("status")["doc"]
    say("Q65", doc["log"].get("waiting") and all(o.get("release") and o.get("backup") for o in doc["operators"]), doc["log"], doc.get("operators"))
    w.pool("resume"); r = w.pool("plan", "--validators", 1, "--withdrawal-address", address); say("P170 not before the delay", r["code"] != 0 or time.time() - [c for c in map(json.loads, open(w.path("record.jsonl"))) if address in c.get("args", ())][0]["began"] > 30, why(r)); G("discard")
    w.ledger(basefee=500 * 10 ** 9); time.sleep(2); n = sent(w); r = G("policy", "--graffiti", "dear"); say("P83 too dear", r["code"] == 1 and sent(w) == n, why(r)); w.ledger(basefee=10 ** 9); time.sleep(2)
    r = G("policy", "--graffiti", "spike", meddle=at_block(w, 1, lambda p: w.ledger(reorg=3, basefee=500 * 10 ** 9))); say("P83 gives up after 15 epochs", r["code"] == 1 and r["t"] - r["began"] < 75, why(r)); print(why(r)); w.ledger(basefee=10 ** 9); time.sleep(3)
    r = again("policy", "--graffiti", "spike"); say("P81", r["code"] == 0, why(r), [e for e in log()["entries"] if e.get("void")])
    say("B7", not any(v["slashed"] for v in w.on_chain().values()))


def inputs():
    w.found(5); keys = w.create(4); end = storm(["erin"]); n = sent(w)
    os.symlink("target", w.path("link")); shutil.copy(w.path("password"), w.path("open")); os.chmod(w.path("open"), 0o644)
    for promise, *args in [*[("P174", "plan", "--validators", x) for x in ("0x2", "1,0", "1.0", "1k", "-1")], ("P174", "policy", "--gas-limit", "0x2000000"), ("P174", "top-up", keys[0], "--amount", "1e1"), ("P174", "policy", "--graffiti", "a", "--max-gas-price", "0x10"),
            ("P175", "policy", "--gas-limit", 40000000, "--draft", "a.json", "--draft", "b.json"), ("P175", "policy", "--fee-recipient", "0x" + "33" * 20, "--fee-recipient", "0x" + "44" * 20), ("P176", "resume", "--password-file", "open"), ("P177", "exit", keys[0], "--save", "link"), ("P177", "policy", "--graffiti", "b", "--transactions", "link"),
            ("P178", "policy", "--fee-recipient", "0x" + "00" * 20), ("P178", "withdrawal-address", "0x" + "00" * 20), ("P178", "policy", "--gas-limit", 29999999), ("P178", "policy", keys[0], "--gas-limit", 10 ** 9 + 1), ("P178", "policy", keys[0], "--graffiti", "c", "--from-epoch", 10 ** 15),
            ("P179", "policy", "--builder-urls", ",".join(f"http://127.0.0.1:{p}" for p in range(1, 18))), ("P179", "policy", "--min-bid-gwei", 10 ** 11 + 1), ("P179", "policy", "--block-delay", "1501ms"), ("Q84", "policy", "--builder-urls", "http://127.0.0.1:1#x"),
            ("P180", "plan", "--validators", 1, "--size", 5), ("P180", "resize", keys[0], "--size", 16), ("P121", "exit", keys[1], "--first-index", 0, "--save", "given.json")]:
        r = w.pool(*args, guardian=args[0] != "plan", limit=40); say(f"{promise} {' '.join(str(a)[:16] for a in args)}", r["code"] in (1, 64) and sent(w) == n, why(r)); n = sent(w)
    r = w.pool("plan", "--validators", "0_2", "--batch", "e"); say("P174 decimal", r["code"] == 0 and len(r["doc"]["validators"]) == 2, why(r)); fresh = must(again("create", "--batch", "e"))["validators"]
    r = again("exit", *fresh, "--first-index", 5, "--save", "early.json"); w.deposit([d for f in glob.glob(w.path("pool/deposits/*/deposit_data.json")) for d in json.load(open(f)) if "0x" + d["pubkey"] in fresh]); w.await_epoch(w.epoch() + 4)
    b = w.pool("broadcast", "early.json", "--yes"); say("P121 a wrong index ends nobody", r["code"] == 0 and all(v["status"] == "active_ongoing" for v in w.on_chain().values()), why(r), why(b))
    open(w.path("u16.csv"), "wb").write(f"pubkey,customer\r\n{keys[0]},Ünï\r\n".encode("utf-16")); r = again("settings", "apply", "u16.csv", "--yes"); say("P176 UTF-16", r["code"] == 0 and w.status()[keys[0]].get("customer") == "Ünï", why(r))
    end(); before = log()
    calls = [t for n in range(w.block(), 0, -1) for t in (w.rpc("eth_getBlockByNumber", hex(n), True) or {}).get("transactions") or () if isinstance(t, dict) and len(t.get("input", "")) > 500][:3]
    for t in calls:
        for data in t["input"], t["input"][:-70] + "ff" + t["input"][-68:]:
            h = w.rpc("eth_sendRawTransaction", wallet.sign_transaction(dict(to=t["to"], data=data, value=t["value"], chainId="0x539"), int(w.rpc("eth_getTransactionCount", wallet.WALLET, "pending"), 16))); until(lambda: w.rpc("eth_getTransactionReceipt", h), 10)
    await_final(w); after = log(); counted = lambda l: [e["number"] for e in l["entries"] if not e.get("void")]
    say("P75 copies and altered records are void", after["records"] > before["records"] and counted(after) == counted(before) and w.attest(keys, 20), before["records"], after)
    say("Q50 0.0001 ETH a record", {int(t["value"], 16) for t in calls} == {10 ** 14}, calls)
    w.pool("report"); files = sorted(glob.glob(w.path("pool/accounts/epochs/**/*"), recursive=True)); files = [f for f in files if os.path.isfile(f)]; report = w.pool("report", "--by", "validator")["doc"]
    span = "--from", report["from_epoch"], "--to", report["to_epoch"]; sums = {f: open(f, "rb").read() for f in files}
    data = bytearray(sums[files[3]]); data[len(data) // 2] ^= 1; open(files[3], "wb").write(data); os.remove(files[5]); os.truncate(files[7], 0); shutil.copy(files[8], files[9])
    r = w.pool("report", "--by", "validator", *span); say("P131 damaged files change no figure", r["code"] == 0 and r["doc"]["rows"] == report["rows"], why(r))
    w.start_server(); say("P132 serve rebuilds them", until(lambda: all(os.path.exists(f) and open(f, "rb").read() == sums[f] for f in files), 30), [i for i, f in enumerate(files) if not os.path.exists(f) or open(f, "rb").read() != sums[f]])


def nodes():
    ops = w.found(4); keys = w.create(6); need(w.attest(keys, 60), "no votes"); alice, bob, carol, dave = ops
    named = lambda o: (d := o.get("/v1/overview")[1]) and {c["name"]: c["text"] for c in d["problems"] + d["warnings"]}
    def landed(seconds):
        count = lambda: [sum(int(v[k][x]) for v in w.on_chain().values()) for k in ("attestations", "proposals") for x in ("owed", "landed")]
        a = count(); time.sleep(seconds); return [y - x for x, y in zip(a, count())]
    w.set_node("alice", "mute"); say("Q21 warns", until(lambda: "late_events" in named(alice), 20), named(alice)); dave.kill(); c = landed(12); say("Q21 duties go on", c[0] == c[1] and c[2] == c[3], c)
    w.set_node("alice", None); say("Q21 ends", until(lambda: "late_events" not in named(alice), 20), named(alice))
    w.set_node("alice", "hang"); time.sleep(3); c = landed(12); say("N2 a silent node lends to blocks, and never attests", c[1] == 0 and c[2] == c[3] > 0, c)
    w.set_node("alice", "syncing"); time.sleep(3); w.set_node("alice", "down"); time.sleep(2); c = landed(8); say("N2 not after a word of syncing", c[1] == c[3] == 0, c); w.set_node("alice", None)
    dave.start(); time.sleep(10); dave.kill(); shutil.rmtree(w.path("dave/data")); dave.start(); time.sleep(9); bob.kill(); c = landed(9); say("P5 an emptied member is back", c[0] == c[1], c); bob.start(); time.sleep(9)
    os.remove(w.path("carol/keys.vault")); say("N17", until(lambda: os.path.exists(w.path("carol/keys.vault")), 40) and carol.cli("restart")["code"] == 0 and len(carol.cli("validators")["doc"]) == 6); time.sleep(8)
    vote = w.ask(f"/eth/v1/validator/attestation_data?slot={int(time.time() - w.genesis)}&committee_index=0")["data"]; w.set_node("alice", "stuck:" + json.dumps(vote))
    say("Q20 is named", until(lambda: {"old_head", "no_beacon_node", "node_unusable"} & set(named(alice)), 15), named(alice)); w.set_node("alice", None); time.sleep(8)
    r = alice.cli("status", "--can-stop", "--dry-run", "--for", "1s"); alice.get("/v1/can-stop?for=1s"); say("Q63", not alice.get("/v1/overview")[1].get("reserved_ms"), why(r))
    url = f"http://127.0.0.1:{alice.status_port}/v1/status"; say("Q83 headers", http(url, headers={"X-A": "a" * 30000})[0] in (431, 0) and http(url)[0] == 200)
    r = alice.cli("init", "--name", "alice", "--address", f"127.0.0.1:{alice.port}", "--beacon", w.node("alice"), "--status-listen", f"127.0.0.1:{alice.status_port}", "--capacity", 300, "--label", "provider=alice", "--id", 1); say("P134", r["code"] == 0 and w.attest(keys, 20), why(r))
    config = open(w.path("bob/config.yaml")).read(); secret = f"http://user:hunter2@127.0.0.1:{w.nodes['fallback']}/hunter3?key=hunter4"
    open(w.path("bob/config.yaml"), "w").write(re.sub(r"beacon: (\S+)", rf'beacon: [\1, "{secret}"]', config)); bob.stop(); bob.start(); time.sleep(6); w.set_node("fallback", "down"); time.sleep(6)
    seen = dict(log=bob.log(), page=bob.get("/v1/overview"), status=bob.cli("status"), metrics=bob.get("/metrics"), doctor=bob.cli("doctor", "--quick"), pool=w.pool("status"), labels=w.pool("labels"))
    seen["command"] = [(r["err"], r["doc"]) for r in (w.pool("status", "--beacon", secret), w.pool("log", "--execution", secret), w.pool("report", "--beacon", secret))]
    say("P172", not any("hunter" in str(x) for x in seen.values()), {k: re.findall(".{80}hunter.{20}", str(x))[:1] for k, x in seen.items()})
    subprocess.run(["cp", "-a", "dave", "twin"], cwd=w.root); shutil.rmtree(w.path("twin/run"), ignore_errors=True)
    twin = w.spawn("twin", BIN + "/splitkey", "run", "--dir", "twin", "--listen", f"127.0.0.1:{w.port()}", "--status-listen", f"127.0.0.1:{w.port()}")
    say("Q12", until(lambda: any("peer_runs_twice" in named(o) for o in ops[:3]), 40), [named(o) for o in ops]); c = landed(9); say("B11 beside a twin", c[0] == c[1], c); send(twin, signal.SIGKILL)
    say("B7", not any(v["slashed"] for v in w.on_chain().values()))


def main(world):
    global w; w = world
    globals()[sys.argv[1]]()
    return broken


script(main, slot=1, slots_per_epoch=3, reorgs=True)
