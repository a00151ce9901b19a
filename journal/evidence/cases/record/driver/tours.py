#!/usr/bin/env python3
"""tours.py NAME FOLDER: short fixed runs for what wide.py's pool cannot reach. Each prints and records a verdict on some promises."""
from drive import *
import ssl, wallet


def claim(w, promises, held, text):
    w.note("claim", promises=promises.split(), held=bool(held), text=str(text))
    print("held  " if held else "BROKEN", promises, str(text)[:600], flush=True)


def fails(w, promises, c): claim(w, promises, c["code"] == 1, f"{' '.join(c['args'][:3])[:30]}: {c['err'][-200:].strip()}")
def works(w, promises, c): claim(w, promises, c["code"] == 0, f"{' '.join(c['args'][:3])[:30]}: {c['err'][-200:].strip()}")


def unslashed(w, promises):
    votes = {}
    same = [votes.setdefault((a["attester_index"], a["data"]["target"]["epoch"]), a["data"]) == a["data"]
            for s in w.submitted() if s["kind"] == "attestations" for a in s.get("body", ()) if "attester_index" in a]
    claim(w, promises, all(same) and not any(v["slashed"] for v in w.on_chain().values()), f"{len(same)} submitted votes, none slashable")


def two_pools(w):
    """Alice, Bob and Carol serve both. Dave, of the first pool, has the id and the name of Erin, of the second."""
    alice, bob, carol, dave = w.found(4)
    w.operators["erin"] = erin = Operator(w, "erin")
    must(erin.cli("init", "--name", "dave", "--id", 4, "--address", f"127.0.0.1:{erin.port}", "--beacon", w.node("erin").replace("//", "//user:hunter2@"),
                  "--status-listen", f"127.0.0.1:{erin.status_port}", "--capacity", 300, "--label", "provider=erin"))
    other = lambda *args, **options: w.pool(*args, dir="other", **options)
    founding = "init", "--name", "other", "--beacon", w.node("pool"), "--delay", "3s", "--withdrawal-address", "0x" + "44" * 20, "--fee-recipient", "0x" + "55" * 20, \
        *(n + "/record.json" for n in ("alice", "bob", "carol", "erin")), "--guardian", "other.vault", "--guardian-password-file", "guardian.password"
    first, G = must(other(*founding)), founding[-4:]
    claim(w, "P134", other(*founding)["doc"].get("pool_id", 0) == first.get("pool_id"), "the same pool init again")
    each(lambda o: must(o.cli("serve", "other/definition.json")), (alice, bob, carol, erin)), erin.start()
    ours = w.create(3)
    must(other("plan", "--validators", 3))
    theirs = w.deposit(json.load(open(w.path(must(other("create", *G))["deposits"][0]["file"]))))
    claim(w, "P135 P165", w.attest(ours + theirs, 60), "both pools attest, with no restart")
    fails(w, "P165", other("exit", ours[0], "--yes", *G)), fails(w, "P165", other("refresh", ours[0], *G))
    file, key = w.new_keystore()
    w.ask("/lab/validators", [key])
    works(w, "P54", w.pool("import", file, *KEYSTORE, "--no-history", guardian=True))
    fails(w, "P54", other("import", file, *KEYSTORE, "--no-history", *G))
    dave.kill(), time.sleep(6)
    status = other("status", "--read-only")
    claim(w, "P165 P116", status["code"] == 0 and not any(o.get("trouble") for o in status["doc"]["operators"]), f"the namesake's death: {status['doc']['operators']}")
    claim(w, "P172", "hunter2" not in erin.log() + str(status) + str(other("labels", "--read-only")) + str(erin.get("/v1/overview")) + str(erin.get("/metrics")), "no URL's secret shows")
    works(w, "P165", other("refresh", "--all", *G)), dave.start(), time.sleep(10)
    must(alice.cli("serve", "--stop", "other")), must(alice.cli("restart")), dave.kill()
    claim(w, "P135 P33", w.attest(ours, 15), "after serve --stop and a restart, the other pool still has its third member")
    must(alice.cli("serve", "other/definition.json")), dave.start(), erin.kill()
    claim(w, "P135", w.attest(theirs, 15), f"served again: {alice.get('/v1/status')[1]['problems']}")
    erin.start(), must(alice.cli("backup", "alice.backup")), alice.kill(), shutil.rmtree(w.path("alice")), must(alice.cli("restore", "alice.backup")), alice.start()
    time.sleep(8), bob.kill()
    claim(w, "P148", w.attest(ours + theirs, 20), "a restored operator signs for both pools")
    paid = {(int(p["validator"]) in (3, 4, 5), p["fee_recipient"][:4]) for p in w.ask("/lab/books", [w.epoch() - 25, w.epoch() - 4])["proposals"] if p["source"]}
    claim(w, "P165", paid == {(False, "0x22"), (True, "0x55")}, f"each pool's blocks pay it: {paid}")
    whole = open(w.path("bob/keys.vault"), "rb").read()
    for size in random.Random(1).sample(range(len(whole)), 6):
        open(w.path("bob/keys.vault"), "wb").write(whole[:size])
        listed = bob.cli("validators")
        claim(w, "P21", listed["code"] == 1 or len(listed["doc"]) == 7, f"a vault cut to {size} of {len(whole)} bytes")
    del w.env["SPLITKEY_CHAIN_SPEC"]
    fails(w, "P16", Operator(w, "frank").cli("init", "--name", "frank", "--address", "127.0.0.1:9", "--capacity", 1, "--beacon", w.node("frank")))
    unslashed(w, "P165")


def izar(w):
    """A pool crosses with a liar among the members, which is then replaced."""
    alice, bob, carol, dave, erin = w.found(5)
    keys = w.create(3, "--committee", "alice,bob,carol,dave")
    fork = int(w.ask("/eth/v1/config/spec")["data"]["IZAR_FORK_EPOCH"])
    need(w.attest(keys, 60), "no votes")
    records = must(w.pool("log"))["records"]
    works(w, "P95", w.pool("izar", "plan")), claim(w, "P95", must(w.pool("log"))["records"] == records, "the plan adds no record")
    create = "izar", "create", "--planned", "--leaves", 512, "--width", 1
    w.pool(*create, guardian=True, meddle=lambda p, did: (time.sleep(14), did.append("SIGKILL"), send(p, signal.SIGKILL)))
    bob.kill(), bob.start()
    works(w, "P92 P96", w.pool(*create)), fails(w, "P100", w.pool("izar", "check"))
    file = must(w.pool("izar", "register"))["file"]
    fails(w, "P99 P100", w.pool("izar", "check")), w.ask("/lab/transactions", json.load(open(w.path(file))))
    claim(w, "P100", until(lambda: w.pool("izar", "check")["code"] == 0, 40, 2), f"registered in epoch {w.epoch()}; the fork is in {fork}")
    claim(w, "P99", not must(w.pool("izar", "register"))["transactions"], "a second register writes nothing")
    w.pool("izar", "abandon", *keys), works(w, "P97", w.pool("izar", "check"))
    dave.liar = liar_bin()
    dave.stop(), dave.start(), w.await_epoch(fork + 2)
    target = [k for k, v in w.on_chain().items() if v["status"] == "active_ongoing"]
    claim(w, "P95 P43", len(target) == 1 and w.attest(target, 30), "one target attests under Izar")
    for how in "bad_partial", "equivocate", "invalid_value", "withhold":
        open(w.path("dave.lies"), "w").write(how), time.sleep(3)
        claim(w, "P92 P101", w.attest(target, 15), "it attests beside the lie " + how)
    open(w.path("dave.lies"), "w").close()
    live = [k for k, v in w.status().items() if v["signing"] != "ended"]
    fails(w, "P101", w.pool("exit", *live, "--yes", guardian=True)), fails(w, "P101", w.pool("top-up", *live, "--amount", 1, guardian=True))
    works(w, "P102", w.pool("replace", "dave", guardian=True))
    w.await_epoch(w.epoch() + 6), dave.kill(), bob.kill(), shutil.rmtree(w.path("bob/izar")), bob.start(), w.await_epoch(w.epoch() + 6), alice.kill()
    claim(w, "P102 P103", w.attest(target, 30), "the newcomer and a member that lost its table sign")
    unslashed(w, "P91")


def thresholds(w):
    """Dave is dead, so each vote needs Carol's partial. That shows from outside when she releases one."""
    alice, bob, carol, dave, erin = w.found(5)
    keys = w.create(8, "--committee", "alice,bob,carol,dave")
    need(w.attest(keys, 90) and w.start_server(), "no votes")
    dave.kill()

    def silent(promises, text, begin, end):
        need(w.attest(keys, 60), "no votes before: " + text)
        w.await_epoch(w.epoch() + 1, 1.2), begin()
        votes = w.votes(w.epoch() + 1)
        end(), claim(w, promises, votes == 0, f"{votes} votes {text}")
    silent("B1 B13 P46", "with two members", carol.kill, carol.start)
    tracer = []
    silent("B8 P18", "while each of the third member's fsyncs fails", lambda: tracer.append(w.spawn(
        "strace", "strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EIO", "-p", open(w.path("carol/run/worker.pid")).read().strip())),
        lambda: tracer[0].terminate())
    vote = lambda: w.ask(f"/eth/v1/validator/attestation_data?committee_index=0&slot={int((time.time() - w.genesis) / w.slot)}")["data"]
    silent("P9", "while its node names another source and target", lambda: w.set_node("carol", "stuck:" + json.dumps(vote())), lambda: w.set_node("carol", None))
    need(w.attest(keys, 60), "no votes"), carol.kill(), shutil.rmtree(w.path("carol/data")), w.await_epoch(epoch := w.epoch() + 1, 0.1), carol.start()
    claim(w, "P5 P4", w.votes(epoch) == 0 and w.attest(keys, 30), "an empty disk with two peers attests only from the next epoch")
    silent("P12", "after a start with no execution node", lambda: (carol.kill(), w.set_node("carol", "no_el"), w.await_epoch(w.epoch() + 4), carol.start()), lambda: w.set_node("carol", None))
    files = {f: open(f, "rb").read() for f in glob.glob(w.path("pool/accounts/epochs/**"), recursive=True) if os.path.isfile(f)}
    dave.start()

    sent = w.pool("labels", "erin", "zone=a", "--transactions", "one.json", guardian=True)
    for nonce in range(2):
        w.ask("/", dict(jsonrpc="2.0", id=1, method="eth_sendRawTransaction", params=[wallet.sign_transaction(json.load(open(w.path(sent["doc"]["error"]["file"])))[0], nonce)]))
    w.await_epoch(w.epoch() + 4)
    log = must(w.pool("log"))
    claim(w, "P75", sum(not e.get("void") for e in log["entries"]) == log["records"] - 1, f"a copy of a record is void: {log['entries'][-1].get('void')}")
    os.mkdir(w.path("reader")), [shutil.copy(w.path("pool", f), w.path("reader")) for f in ("definition.json", "pool.yaml")], w.set_node("fallback", "no_logs")
    read = w.pool("log", "--execution", w.node("fallback"), dir="reader")
    claim(w, "P74 P166", "hid logs" in open(w.path("proxy.log")).read() and read["doc"] == log, "a new reader whose node hides all records gets them from operators")
    claim(w, "P131", files and all(open(f, "rb").read() == data for f, data in files.items()), f"{len(files)} epochs' files stay as they are")
    before = must(w.pool("report"))
    send(w.server, signal.SIGKILL), os.truncate(sorted(files)[len(files) // 2], 9), w.start_server(), time.sleep(10)
    after = w.pool("report", "--from", before["from_epoch"], "--to", before["to_epoch"])
    claim(w, "P132", after["code"] == 0 and after["doc"]["total"]["figures"] == before["total"]["figures"], "a damaged epoch is rebuilt " + after["err"][-200:])
    try:
        greeting = ssl._create_unverified_context().wrap_socket(socket.create_connection(("127.0.0.1", alice.port), 5)).version()
    except OSError as refusal:
        greeting = refusal
    claim(w, "P161", isinstance(greeting, OSError), f"a stranger's TLS at an operator's port: {greeting}")
    for o in bob, carol:
        o.stop(), must(o.cli("record", "--address", f"127.0.0.1:{w.port()}")), o.start(), w.await_epoch(w.epoch() + 2)
    dave.kill()
    claim(w, "P42", w.attest(keys, 40) and bob.get("/v1/status")[1]["links"].get("relayed"), "two members that nobody can call sign together, and bear a forwarder's loss")
    unslashed(w, "P5 P9 P12")


TOURS = dict(thresholds=dict(slot=1, slots_per_epoch=6), two_pools={"slot": 1}, izar=dict(slot=1, chain_flags=("--izar-after", "100")))

if __name__ == "__main__":
    world = World(sys.argv[2], **TOURS[sys.argv[1]])
    try:
        globals()[sys.argv[1]](world)
    finally:
        world.close()
