#!/usr/bin/env python3
"""A developer's sweep. v0.3.0 leaves one order unfinished, all programs are upgraded, and the order is finished as documented.

    what-v030-left-unfinished.py batch|delegated|plan|job SECONDS   the order is killed so long after it has sent
    what-v030-left-unfinished.py wallet                             its transactions wait for another wallet
    what-v030-left-unfinished.py drafts|keys|others                 drafts that are applied after the upgrade

--control upgrades nothing."""
from lib import *
from wallet import WALLET, sign_transaction

KIND, DELAY = sys.argv[1], float(sys.argv[2]) if sys.argv[2:] and sys.argv[2][0] != "-" else 0
OTHER = "0x" + "33" * 20


def upgrade(w):
    if not CONTROL:
        w.bin = BIN
        for o in w.operators.values():
            o.stop()
            o.bin = BIN
            need(o.start(), o.name + " did not start")


def files(w): return {f: [d["pubkey"] for d in json.load(open(f))] for f in glob.glob(w.path("pool/deposits/*/deposit_data.json"))}


def once_sent(w, act):
    seen = len(w.submitted())
    return lambda *args: (until(lambda: any(r["kind"] == "transaction" for r in w.submitted()[seen:]), 60, 0.02), time.sleep(DELAY), act(*args))


def is_wrong(w, count):
    """Each key has its deposit in one file, which verifies, and the key then attests."""
    print(found := files(w))
    keys = ["0x" + k for ks in found.values() for k in ks]
    if len(keys) != count or set(keys) != set(w.status()):
        return True
    for file in found:
        must(w.run("splitkey", "verify", "pool/cluster.json", "--deposits", file))
        w.deposit(json.load(open(file)))
    return not w.attest(keys, 90)


def creation(w):
    w.found(5)
    flags, guardian = ("--batch", "a") * (KIND != "plan"), KIND != "delegated"
    guardian or must(w.pool("delegate", "--validators", 9, guardian=True))
    must(w.pool("plan", "--validators", 3, "--customer", "ann", *flags))
    if KIND == "wallet":
        need(w.pool("create", *flags, "--transactions", "t.json", guardian=True)["error"] == "needs_wallet", "no export")
    else:
        show(w.pool("create", *flags, guardian=guardian, meddle=once_sent(w, lambda process, _: send(process, signal.SIGKILL))))
    upgrade(w)
    if KIND == "wallet":
        for nonce, t in enumerate(json.load(open(w.path("t.json")))):
            print(w.ask("/", dict(jsonrpc="2.0", id=1, method="eth_sendRawTransaction", params=[sign_transaction(t, nonce)])))
        time.sleep(2)
    flags and must(show(w.pool("plan", "--validators", 3, "--customer", "ann", *flags)))
    answers = [must(show(w.pool("create", *flags, guardian=guardian))) for _ in range(1 + bool(flags))]
    print(answers)
    named = {w.path(d["file"]) for d in answers[-1]["deposits"]}
    rows = w.pool("settings", "list")
    return is_wrong(w, 3) or flags and named != set(files(w)) or json.dumps(rows["doc"]).count('"ann"') != 3


def job(w):
    w.found(5)
    must(w.pool("delegate", "--validators", 9, guardian=True))
    need(w.start_server(), "no service")
    order, kill = lambda: w.api("/v1/validators", {"count": 3, "customer": "ann"}, "order-17")["doc"], once_sent(w, lambda: send(w.server, signal.SIGKILL))
    path = "/v1/jobs/" + order()["id"]
    kill(), upgrade(w)
    need(w.start_server(), "no service")
    for _ in range(2):
        until(lambda: w.api(path)["doc"]["state"] in ("done", "failed"), 120)
        print(w.api(path)["doc"], order())
    given = json.dumps(w.api(path + "/deposits")["doc"])
    return is_wrong(w, 3) or not all(key[2:] in given for key in w.status())


def leave_open(w, command):
    if command == "cancel":
        must(w.pool("delay", "1h", guardian=True, bin=V030)), must(w.pool("withdrawal-address", OTHER, guardian=True, bin=V030))
    else:
        must(w.pool("plan", "--validators", 1, "--batch", "a", bin=V030))
        w.pool("create", "--batch", "a", "--draft", "c.json", bin=V030), must(w.pool("sign", "c.json", "--yes", guardian=True, bin=V030))
        w.pool("apply", "c.json", bin=V030, meddle=once_sent(w, lambda process, _: send(process, signal.SIGKILL))), time.sleep(3)


def other_rows(w, key, shows):
    keystore, imported = w.new_keystore()
    subprocess.run([BIN + "/devnet", "deposit", "--chain", f"127.0.0.1:{w.chain_port}", imported, "--wait"], check=True)
    importing, stopping = ("import", keystore, *KEYSTORE, "--no-history"), ("stop", keystore, *KEYSTORE, "--export", "history.json", "--yes")
    open(w.path("v.csv"), "w").write(f"pubkey,customer,graffiti\n{key},ann,filed\n")
    must(w.run("splitkey", "init", "--dir", "heidi", "--name", "heidi", "--address", "127.0.0.1:9", "--beacon", w.node("heidi"), "--capacity", 9,
               "--label", "provider=heidi", bin=V030))
    return [
        (importing, lambda: show(w.pool(*importing))["code"] == 0 and w.attest([imported], 90)),
        (stopping, lambda: show(w.pool(*stopping))["code"] == 0 and os.path.exists(w.path("history.json"))),
        (("settings", "apply", "v.csv", "--yes"), shows("filed", "policy", key)),
        (("add", "heidi/record.json"), shows("heidi", "log")),
        (("vouch",), shows("ouch", "log")),
        (("discard",), lambda: w.pool("create", guardian=True) and sum(map(len, files(w).values())) == 3),
        (("cancel", "--all"), lambda: not shows(OTHER, "withdrawal-address")()),
    ]


def drafts(w):
    """Drafts follow one another in the log, so v0.3.0 makes each just before the present program applies it."""
    w.found(7)
    a, b, c = keys = w.create(3, "--committee", "alice,bob,carol,dave")
    need(w.attest(keys, 90), "no votes")
    upgrade(w)
    seats = lambda key: {m["id"] for m in w.status()[key]["members"]}
    shows = lambda text, *args: lambda: text in json.dumps(w.pool(*args)["doc"])
    rows = other_rows(w, a, shows) if KIND == "others" else [
        (("refresh", a), lambda: w.status()[a]["generation"] == 1),
        (("move", a, "--to", "alice,bob,carol,erin"), lambda: seats(a) == {1, 2, 3, 5}),
        (("resize", b, "--size", 7), lambda: len(seats(b)) == 7),
        (("resize", b, "--size", 4), lambda: len(seats(b)) == 4),
        (("replace", "alice", "--with", "grace"), lambda: seats(c) == {2, 3, 4, 7}),
        (("create",), lambda: sum(map(len, files(w).values())) == 5),
        (("top-up", a, "--amount", 1), lambda: CONTROL or len(glob.glob(w.path("pool/top-ups/*/deposit_data.json"))) == 1),
        (("exit", c, "--save", "exits.json"), lambda: os.path.exists(w.path("exits.json"))),
    ] if KIND == "keys" else [
        (("policy", "--graffiti", "drafted"), shows("drafted", "policy")),
        (("policy", a, "--fee-recipient", OTHER), shows(OTHER, "policy", a)),
        (("withdrawal-address", OTHER), shows(OTHER, "withdrawal-address")),
        (("labels", "alice", "provider=moved"), shows("moved", "log")),
        (("bar", "grace"), lambda: "barred" in show(w.pool("plan", "--validators", 1, "--committee", "bob,carol,dave,grace"))["err"]),
        (("rule", "--spares", "erin", "--pause", "17h"), shows("17h", "log")),
        (("delegate", "--validators", 7), lambda: w.pool("plan", "--validators", 1)["code"] == 0 == w.pool("create")["code"]),
        (("revoke", "--all"), lambda: w.pool("plan", "--validators", 1) and w.pool("create")["error"] == "needs_guardian"),
        (("hot-key",), lambda: w.pool("refresh", a, guardian=True)["code"] == 0),
        (("delay", "5s"), shows("5s", "log")),
    ]
    wrong = []
    for i, (args, holds) in enumerate(rows):
        args[0] == "create" and must(w.pool("plan", "--validators", 2, bin=V030))
        args[0] in ("cancel", "discard") and leave_open(w, args[0])
        need(show(w.pool(*args, "--draft", draft := f"d{i}.json", bin=V030, typed="no disk is old\n"))["error"] == "needs_guardian", "no draft")
        must(w.pool("sign", draft, "--yes", guardian=True, bin=(V030, w.bin)[i % 2], typed="no disk is old\n"))
        flags = args[2:] if args[0] == "exit" else ()
        if show(w.pool("apply", draft, *flags))["code"] or not until(holds, 20, 1):
            wrong.append(args)
        records = must(w.pool("log"))["records"]
        if not flags and (show(w.pool("apply", draft))["code"] or must(w.pool("log"))["records"] != records):
            wrong.append(("again", *args))
    print("wrong:", wrong)
    return wrong or not w.attest([a, b], 90)


script({"job": job, "drafts": drafts, "keys": drafts, "others": drafts}.get(KIND, creation), slot=1, bin=V030)
