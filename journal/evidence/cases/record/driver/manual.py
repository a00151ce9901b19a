#!/usr/bin/env python3
"""manual.py NAME FOLDER, from the project's root: tours of the clauses that the random runs seldom or never reach."""
from fleet import *
import csv

READ_LATE = "--pool-log-mib", "--validator"  # only once the folder is open
NO_FEES = "--pool-fee", 0, "--operator-fee", 0


def digest(folder): return {f: hashlib.sha256(open(f, "rb").read()).digest() for f in glob.glob(folder + "/**", recursive=True) if os.path.isfile(f)}


def api(w):
    operators = w.found(4)
    keys = w.create(3)
    must(w.pool("delegate", "--validators", 5000, "--exits", 9, "--exit-any", guardian=True)), need(w.attest(keys, 60), "no votes")
    post = lambda key, count=1: w.api("/v1/validators", dict(count=count), key)
    job = lambda answer: w.api("/v1/jobs/" + answer["doc"]["id"])["doc"]
    is_done = lambda answer: isinstance(doc := job(answer), dict) and doc.get("state") == "done"
    w.start_server()
    first = post("first")
    send(w.server, signal.SIGKILL), w.start_server()
    claim(w, "P109", first["status"] == 202 and job(first)["id"] == first["doc"]["id"], "a job outlasts a kill just after its 202")
    early = w.api(f"/v1/jobs/{first['doc']['id']}/deposits")
    claim(w, "P112", (early["status"], early["doc"]["error"]["code"]) == (409, "not_done"), early["doc"])
    second, leave = post("second"), w.api("/v1/exits", dict(pubkeys=keys[:1], send=False), "leave")
    claim(w, "P111", until(lambda: is_done(leave), 90) and not is_done(second), "an exit passes a creation that waits")
    need(until(lambda: is_done(second), 90), "the second job does not end")
    made = w.api(f"/v1/jobs/{second['doc']['id']}/deposits")["doc"]
    send(w.server, signal.SIGKILL), shutil.rmtree(w.path("pool/jobs")), w.start_server()
    again = post("second")
    until(lambda: job(again)["state"] in ("done", "failed"), 60)
    claim(w, "P110 P24", len(w.status()) == 5 and w.api(f"/v1/jobs/{again['doc']['id']}/deposits")["doc"] == made, f"after jobs/ is lost, the same key gives the same validators: {job(again)}")
    claim(w, "P110", post("second", 2)["status"] == 409, "another body gets 409")
    claim(w, "P181", [post(key)["status"] for key in ("k" * 129, None, "k" * 124 + "._:-")] == [400, 400, 202], "idempotency keys at their bounds")
    w.set_node("pool", "hang")
    statuses = [post(f"many-{i}")["status"] for i in range(1004)]
    claim(w, "P182", 995 <= statuses.count(202) <= 1001 and statuses[-1] == 429, f"{statuses.count(202)} of 1,004 more jobs are taken, and the last gets {statuses[-1]}")
    page = w.api("/v1/jobs?limit=1001")
    claim(w, "P182", page["status"] == 400 or len(page["doc"]["jobs"]) <= 1000, f"a page of 1,001 gets {page['status']}")
    send(w.server, signal.SIGKILL), w.set_node("pool", None)

    def certify(name):
        subprocess.run(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -keyout tls.key -out tls.pem".split(), cwd=w.root, check=True, capture_output=True)
        return open(w.path("tls.pem")).read().split()

    def served():
        try:
            return ssl.get_server_certificate(("127.0.0.1", w.api_port), timeout=3).split()
        except OSError:
            pass
    old = certify("old")
    server = w.spawn("tls", BIN + "/splitkey", "pool", "serve", "--dir", "pool", "--listen", f"127.0.0.1:{w.api_port}", "--tls-cert", "tls.pem", "--tls-key", "tls.key")
    need(until(lambda: served() == old, 30), "no TLS")
    new = certify("new")
    claim(w, "P113", until(lambda: served() == new, 70, 1), "a renewed certificate is served with no restart"), send(server, signal.SIGKILL)
    w.spawn("plain", BIN + "/splitkey", "pool", "serve", "--dir", "pool", "--listen", f"127.0.0.1:{w.api_port}")
    claim(w, "P112", until(lambda: post("late")["status"] == 403, 30, 1), "a service with no API token answers 403")
    refused = w.pool("serve", "--listen", "0.0.0.0:9190", "--token-file", "password", "--api-token-file", "token", limit=20)
    claim(w, "P113", refused["code"] in (1, 64) and "--tls-cert" in refused["err"], refused["err"][-200:])


def operator(w):
    import yaml
    alice, bob, carol, dave = w.found(4)
    keys = w.create(3)
    need(w.attest(keys, 60), "no votes")
    backup = lambda: alice.get("/v1/status")[1]["needs_backup"]
    claim(w, "P146", backup() and alice.cli("backup", "a.backup")["code"] == 0 and until(lambda: not backup(), 10), "new shares ask for a backup until one has run")
    claim(w, "P163 P144", not any(text in open(w.path("a.backup"), "rb").read() for text in (b"tidewell", b"127.0.0.1", *(bytes.fromhex(k[2:]) for k in keys))), "a backup shows no name, address or key")
    fails(w, "P145", alice.cli("backup", "guardian.vault"))
    restore = lambda dir, *flags: w.run("splitkey", "restore", "a.backup", "--dir", dir, *flags)
    fails(w, "P163", restore("copy", "--password-file", "token")), works(w, "P147", restore("copy"))
    before = digest(w.path("copy"))
    claim(w, "P147", restore("copy")["code"] == 0 and digest(w.path("copy")) == before, "a repeated restore changes nothing")
    bob.process.terminate(), time.sleep(0.1)
    began = time.time()
    send(bob.process, signal.SIGTERM), bob.process.wait(), claim(w, "P138", time.time() - began < 2, f"a second signal stops it in {time.time() - began:.1f} s")
    before = digest(w.path("bob"))
    fails(w, "P147", restore("bob")), works(w, "P141", bob.cli("doctor", "--quick"))
    bob.cli("init", "--name", "bob", "--address", f"127.0.0.1:{bob.port}", "--beacon", w.node("bob"), "--status-listen", f"127.0.0.1:{bob.status_port}", "--capacity", 300, "--label", "provider=bob", "--id", 2)
    claim(w, "P134 P141 P147", digest(w.path("bob")) == before, "another's restore, doctor and the same init leave a folder as it is")
    os.rename(w.path("bob/keys.vault"), w.path("real.vault")), os.symlink("../real.vault", w.path("bob/keys.vault"))
    fails(w, "P177", bob.cli("run", limit=20)), fails(w, "P141", bob.cli("doctor", "--quick")), os.rename(w.path("real.vault"), w.path("bob/keys.vault"))
    text = open(path := w.path("bob/config.yaml")).read()
    open(path, "w", encoding="utf-16", newline="\r\n").write(text)
    variable, flag = w.port(), w.port()
    for wins, flags in (variable, ()), (flag, ("--status-listen", f"127.0.0.1:{flag}")):
        process = w.spawn("bob", BIN + "/splitkey", "run", "--dir", "bob", *flags, env=w.env | dict(SPLITKEY_STATUS_LISTEN=f"127.0.0.1:{variable}"))
        claim(w, "P136 P176", until(lambda: http(f"http://127.0.0.1:{wins}/healthz")[0] == 200, 40), f"with settings in UTF-16 and CRLF, the {'flag' if flags else 'variable'} wins")
        process.terminate(), process.wait()
    for file in glob.glob(w.path("bob/data/*")):
        with open(file, "r+b") as f:
            f.seek(os.path.getsize(file) // 4), f.write(b"damage")
    bob.start(), claim(w, "P20", until(lambda: "store_set_aside" in str(bob.get("/v1/status")[1]), 10), "a damaged store is set aside, with a warning")
    dave.kill(), claim(w, "P20 P36", w.attest(keys, 40), "and its operator signs again")
    w.set_node("carol", "down"), need(until(lambda: carol.get("/readyz")[0] == 503, 40), "carol stays ready"), time.sleep(4)
    status = carol.cli("status")
    claim(w, "P117", carol.get("/healthz")[0] == 200 and "no_beacon_node" in str(status["doc"]) and "no_beacon_node" in carol.get("/metrics")[1], "a problem shows in /readyz, the status and the metrics")
    rules = [r for group in yaml.safe_load(open("deploy/alerts.yaml"))["groups"] for r in group["rules"] if r.get("alert") == "SplitkeyNotReady"]
    metric = re.search(r"splitkey_\w+", rules[0]["expr"])[0]
    claim(w, "P119", int(rules[0]["for"][:-1]) <= 15 and rules[0]["labels"]["severity"] == "page" and metric in carol.get("/metrics")[1], f"{rules[0]['expr']} pages after {rules[0]['for']}")
    fails(w, "P114", w.pool("status", "--read-only")), unslashed(w, "P20")


def owner(w):
    w.found(5)
    claim(w, "P174", len(must(w.pool("plan", "--validators", "0_10"))["validators"]) == 10, "0_10 is ten"), must(w.pool("discard", guardian=True))
    keys = w.create(3, "--committee", "alice,bob,carol,dave", "--customer", "=1+1")
    need(w.attest(keys, 60) and w.start_server(), "no votes")
    records = lambda: must(w.pool("log"))["records"]
    before = records()
    w.pool("rebalance", "--dry-run")
    open(w.path("s.csv"), "w").write(f"pubkey,customer,fee_recipient\n{keys[0]},zed,0x{'33' * 20}\n{keys[1]},zed,0x33\n")
    bad = w.pool("settings", "apply", "s.csv", "--yes", guardian=True)
    claim(w, "P108", bad["code"] == 1 and "3" in bad["err"] and "zed" not in str(must(w.pool("settings", "list"))), bad["err"][-200:])
    open(w.path("s.csv"), "w", encoding="utf-16", newline="\r\n").write(f"pubkey,customer\n{keys[2]},yara\n")
    works(w, "P133 P176", w.pool("settings", "apply", "s.csv", "--yes")), claim(w, "P62 P108 P133", records() == before, "a dry run, a bad file and a new customer add no record")
    beside = []
    must(w.pool("refresh", keys[0], guardian=True, meddle=lambda p, _: (until(lambda: records() > before, 30), beside.extend([w.pool("plan", "--validators", 1), w.pool("settings", "list")]))))
    if len(beside) == 2:
        claim(w, "P107", [c["error"] for c in beside] == ["busy", None], "beside a writer, a second one is busy and a reader runs")
    must(w.pool("exit", *keys[:2], "--save-each", "exits", guardian=True))
    saved = digest(w.path("exits"))
    must(w.pool("exit", *keys, "--save-each", "exits", guardian=True))
    files = digest(w.path("exits"))
    claim(w, "P120", len(files) == 3 and saved.items() <= files.items() and all(re.search(r"/\d+-0x[0-9a-f]+\.json$", f) and os.stat(f).st_mode & 0o77 == 0 for f in files), "one private file each, and none replaced")
    must(w.pool("move", keys[1], "--to", "alice,bob,carol,erin", guardian=True)), w.await_epoch(w.epoch() + 5)
    shutil.copytree(w.path("exits"), w.path("one"), ignore=lambda _, names: [n for n in names if keys[1][:10] not in n])
    works(w, "P66", w.pool("broadcast", "one", "--yes"))
    claim(w, "P66", until(lambda: w.on_chain()[keys[1]]["status"] != "active_ongoing", 20), "a saved exit outlasts a move")
    dave = w.operators["dave"]
    claim(w, "P60", until(lambda: keys[1] not in str(dave.cli("validators")["doc"]), 30, 3), "the leaver has erased its share")
    for name in "pool.db", "cluster.json":
        os.remove(w.path("pool", name))
    must(w.pool("resume", guardian=True)), works(w, "P24 P49", w.run("splitkey", "verify", "pool/cluster.json", "--deposits", "pool/deposits/1/deposit_data.json"))
    deposits = json.load(open(w.path("pool/deposits/1/deposit_data.json")))
    deposits[0]["withdrawal_credentials"] = deposits[0]["withdrawal_credentials"][:-2] + "66"
    json.dump(deposits, open(w.path("forged.json"), "w")), fails(w, "P49", w.run("splitkey", "verify", "pool/cluster.json", "--deposits", "forged.json"))
    must(w.pool("report", "--payouts", "payouts.csv", "--by", "customer", *NO_FEES))
    cells = [cell for row in csv.reader(open(w.path("payouts.csv"), encoding="utf-8-sig")) for cell in row]
    claim(w, "P128", "'=1+1" in cells and "=1+1" not in cells, "a formula is marked in CSV")
    open(w.path("other.csv"), "w").write("x\n"), fails(w, "P129", w.pool("report", "--payouts", "other.csv", "--by", "customer", *NO_FEES))
    send(w.server, signal.SIGKILL), w.ask("/lab/pruning", True), w.await_epoch(w.epoch() + 12)
    gaps = w.pool("report")
    claim(w, "P130", gaps["error"] == "gaps" and gaps["doc"]["gaps"], gaps["err"][-200:]), fails(w, "P129", w.pool("report", "--payouts", "late.csv", "--by", "customer", *NO_FEES))


def commands(path=()):
    """Yields each command of the help, with its flags and their kinds."""
    text = subprocess.run([BIN + "/splitkey", *path, "--help"], capture_output=True, text=True).stdout
    below = [name for block in re.findall(r"(?m)^(?!Examples|Usage|Flags|Global)[^\n]*:\n((?:  [a-z-]+ +\S.*\n)+)", text.partition("Usage:")[2]) for name in re.findall(r"(?m)^  ([a-z-]+)", block)]
    for name in set(below) - {"help", "completion"}:
        yield from commands((*path, name))
    if not below:
        yield path, dict(re.findall(r"(?m)^ +(?:-\w, )?(--[a-z-]+) (\S+)  ", text))


def sweep(w):
    """Each command of the help gets a bad line, and each flag that writes a file gets a link."""
    for path, flags in sorted(commands()):
        lines = [("P105 P106", "--no-such-flag")] + [("P174", f"{flag}={value}") for flag, kind in flags.items() if re.fullmatch(r"u?int\d*|GWEI|WEI|EPOCH|NUMBER|INDEX", kind) and flag not in READ_LATE
                                                     for value in ("0x10", "1,0", "-1")] + \
            [("P175", f"{flag}=a", f"{flag}=b") for flag in ("--draft", "--password-file", "--export", "--save", "--payouts", "--transactions") if flag in flags]
        for promises, *line in lines:
            c = w.run("splitkey", *path, *line, limit=20)
            claim(w, promises, c["code"] == 64 and c["error"] == "usage" and (promises == "P105 P106" or line[0].split("=")[0] in c["err"]), f"{' '.join(c['args'])} exits {c['code']}: {c['err'][-150:].strip()}")
    alice, *_ = w.found(4)
    keys = w.create(1)
    need(w.attest(keys, 60), "no votes"), w.await_epoch(w.epoch() + 4)
    for line, words in (["run", "--pool-log-mib"], "pool_log_mib"), (["status", "--validator"], "whole numbers"), (["status", "--slot"], "whole numbers"):
        for value in "0x10", "1,0", "-1":
            c = alice.cli(line[0], f"{line[1]}={value}", limit=20)
            claim(w, "P174", c["code"] in (1, 64) and (words in c["err"] or line[1] in c["err"]), text := f"{' '.join(c['args'][:2])} exits {c['code']}: {c['err'][-150:].strip()}")
        claim(w, "P106", c["code"] == 64, text)
    for i, line in enumerate(["backup LINK --dir alice", "slashing export LINK --dir alice", "pool guardian-key --guardian LINK --guardian-password-file password",
                              "pool policy --graffiti x --draft LINK --dir pool", f"pool policy --graffiti x --transactions LINK --dir pool {' '.join(GUARDIAN)}",
                              f"pool exit --all --save LINK --dir pool {' '.join(GUARDIAN)}", "pool report --payouts LINK --by customer --pool-fee 0 --operator-fee 0 --dir pool", "pool serve --history LINK --listen 127.0.0.1:0 --dir pool"]):
        os.symlink(target := f"target-{i}", w.path(link := f"link-{i}"))
        c = w.run("splitkey", *line.replace("LINK", link).split(), meddle=lambda p, _: (time.sleep(20), send(p, signal.SIGTERM)))
        claim(w, "P177", os.path.islink(w.path(link)) and not os.path.exists(w.path(target)), f"{line[:40]} exits {c['code']}: {c['err'][-150:].strip()}")


def inputs(w):
    """The limits on input, by each way in: flags, variables, settings and files."""
    alice, bob, carol, dave = w.found(4)
    keys, zero = w.create(2), "0x" + "00" * 20
    need(w.attest(keys, 60), "no votes"), dave.stop()
    file, key = w.new_keystore()
    w.ask("/lab/validators", [key])

    def refused(promises, c, what=""):
        claim(w, promises, c["code"] in (1, 64) and c["error"] not in ("needs_guardian", "needs_wallet"), f"{' '.join(c['args'][:6])} {what} exits {c['code']}: {c['err'][-150:].strip()}")
    for line in (["payer", "--send-to", zero], ["withdrawal-address", zero], ["plan", "--validators", 1, "--fee-recipient", zero], ["policy", keys[0], "--fee-recipient", zero],
                 ["delegate", "--validators", 1, "--withdrawal-address", f"{WITHDRAWAL}={zero}"], ["import", file, *KEYSTORE, "--no-history", "--first-epoch", 10 ** 15]):
        refused("P178", w.pool(*line))
    builders = ",".join(f"http://127.0.0.1:{port}" for port in range(1, 18))
    for promise, column, value, *flags in [("P178", "fee_recipient", zero), ("P178", "gas_limit", 29999999), ("P178", "gas_limit", 10 ** 9 + 1), ("P174", "gas_limit", "0x2625a00"),
                                           ("P174", "gas_limit", "4e7"), ("P179", "builders", builders), ("P179", "builders", "http://bü.example"),
                                           ("P178", "graffiti", "g", "--from-epoch", 10 ** 15), ("P178", "customer", "zed", "--customers-from", 10 ** 15)]:
        open(w.path("s.csv"), "w").write(f'pubkey,{column}\n{keys[0]},"{value}"\n')
        refused(promise, w.pool("settings", "apply", "s.csv", "--yes", *flags), f"with the {column} {str(value)[:20]}")
    for line in ["report", "--from", "0x3e8"], ["report", "--by", "customer", "--payouts", "p.csv", "--pool-fee", "0x1", "--operator-fee", 0], ["request", "withdraw", keys[0], "--amount", "0x1"]:
        claim(w, "P174", (c := w.pool(*line))["code"] == 64, f"{line} exits {c['code']}")
    refused("P174", alice.cli("status", "--slot", hex(w.epoch() * w.per_epoch - 4)))
    text = open(path := w.path("dave/config.yaml")).read()
    for promise, line in ("P174", "pool_log_mib: 0x10"), ("P174", "pool_log_mib: 16.0"), ("P174", "pool_log_mib: -1"), ("P180", "max_clock_skew: 501ms"):
        open(path, "w").write(text + line + "\n"), refused(promise, dave.cli("doctor", "--quick"), "with " + line)
    open(path, "w").write(text)
    shutil.copy(w.path("password"), w.path("exposed")), shutil.copy(w.path("guardian.password"), w.path("exposed2")), [os.chmod(w.path(f), 0o644) for f in ("exposed", "exposed2")]
    refused("P176", w.pool("import", file, "--keystore-password-file", "exposed", "--no-history")), refused("P176", dave.cli("password", "--new-password-file", "exposed2"))
    refused("P176", w.pool("policy", "--graffiti", "x", *GUARDIAN[:3], "exposed2"))

    def wide(name, to=None):
        text = open(w.path(name)).read()
        open(w.path(to := to or "wide-" + os.path.basename(name)), "w", encoding="utf-16", newline="\r\n").write(text)
        return to
    root = w.ask("/eth/v1/beacon/genesis")["data"]["genesis_validators_root"]
    json.dump(dict(metadata=dict(interchange_format_version="5", genesis_validators_root=root), data=[dict(pubkey=key, signed_blocks=[], signed_attestations=[])]), open(w.path("history.json"), "w"))
    works(w, "P176", dave.cli("serve", wide("pool/definition.json"), "--password-file", wide("password"))), dave.start()
    works(w, "P176", w.run("splitkey", "verify", wide("pool/cluster.json"), "--deposits", wide("pool/deposits/1/deposit_data.json")))
    wide("pool/pool.yaml", "pool/pool.yaml"), works(w, "P176", w.pool("add", wide("alice/record.json"), guardian=True))
    works(w, "P176 P51", w.pool("import", wide(file), "--keystore-password-file", wide("password"), "--history", wide("history.json"), guardian=True))
    w.pool("exit", keys[0], "--save", "exits.json", "--draft", "draft.json"), works(w, "P176 P79", w.pool("sign", draft := wide("draft.json"), "--yes", guardian=True))
    works(w, "P176", w.pool("apply", wide(draft, "signed.json") if open(w.path(draft), "rb").read(1) == b"{" else draft))
    works(w, "P176", w.pool("broadcast", wide("exits.json"), "--yes"))
    must(dave.cli("slashing", "export", "own.json")), dave.stop(), works(w, "P176 P150", dave.cli("slashing", "import", wide("own.json")))
    w.spawn("serve", BIN + "/splitkey", "pool", "serve", "--dir", "pool", "--listen", f"127.0.0.1:{w.api_port}", "--token-file", wide("token"))
    claim(w, "P176 P113", until(lambda: w.api("/v1/pool")["status"] == 200, 20, 1) and w.api("/v1/pool", token="wrong")["status"] == 401, "a token in UTF-16 opens the page")


def life(w):
    """What a change keeps, what a reader leaves alone, and a key's way in and out."""
    alice, bob, carol, dave, erin = w.found(5)
    keys, G = w.create(2, "--committee", "alice,bob,carol,dave"), dict(guardian=True)
    erin.stop(), must(erin.cli("record", "--other-address", other := f"127.0.0.1:{w.port()}", "--label", "region=us"))
    record = must(erin.cli("record", "--capacity", 200))
    claim(w, "P142", other in str(record) and record["labels"] == dict(provider="erin", region="us"), record), erin.start()
    must(w.pool("policy", "--graffiti", "g", "--gas-limit", 40000000, "--min-bid-gwei", 5, "--builder", **G))
    last = must(w.pool("policy", "--fee-recipient", "0x" + "33" * 20, **G))["pool"][-1]
    claim(w, "P85", all(text in json.dumps(last) for text in ('"g"', "40000000", "true", "3333")), last)
    must(w.pool("rule", "--spares", "erin", "--after", "7h", "--pause", "25h", **G))
    rule = w.pool("rule", "--pause", "26h", **G)
    claim(w, "P85", all(text in rule["err"] for text in ("erin", "7h", "26h")), rule["err"][-300:])
    os.mkdir(w.path("reader")), shutil.copy(w.path("pool/definition.json"), w.path("reader"))
    before, bare = digest(w.path("reader")), ("--beacon", w.node("pool"), "--password-file", "token")
    claim(w, "P114", w.pool("status", "--read-only", *bare, dir="reader")["code"] == 0 and digest(w.path("reader")) == before, "a status from the definition alone saves nothing")
    works(w, "P90", w.pool("log", *bare, dir="reader")), works(w, "P123", w.pool("report", *bare))
    file, key = w.new_keystore()
    w.ask("/lab/validators", [key]), w.ask("/lab/elsewhere", dict(pubkey=key, live=True))
    take = lambda: w.pool("import", file, *KEYSTORE, "--no-history", "--committee", "alice,bob,carol,erin", **G)
    signed = lambda: int(w.on_chain()[key]["index"]) in {s["validator"] for s in rows(w, "submissions", "attestation")}
    take(), w.await_epoch(w.epoch() + 6), w.ask("/lab/elsewhere", dict(pubkey=key, live=False)), must(alice.cli("restart")), w.await_epoch(w.epoch() + 6)
    claim(w, "P53", not signed(), "a key that was live stays stopped after its other client has gone"), fails(w, "P53", w.pool("refresh", key, **G))
    must(take()), claim(w, "P53", until(signed, 40, 1), "it signs after a second import")
    stop = lambda export: w.pool("stop", file, *KEYSTORE, "--export", export, "--yes", **G)
    must(stop("one.json")), w.await_epoch(w.epoch() + 6), must(stop("two.json"))
    index = int(w.on_chain()[key]["index"])
    last = max(int(s["message"]["target"]["epoch"]) for s in rows(w, "submissions", "attestation") if s["validator"] == index)
    claim(w, "P55", all(int(json.load(open(w.path(f)))["data"][0]["signed_attestations"][-1]["target_epoch"]) >= last for f in ("one.json", "two.json")), f"both exports cover epoch {last}")
    claim(w, "P56", until(lambda: key not in str(erin.cli("validators")["doc"]), 20, 3), "its share is erased"), fails(w, "P56", take())
    free = lambda *flags: w.pool("free", keys[0], *flags, **G)
    claim(w, "P67", "Freed 0" in free("--one-node")["err"], "an active validator is not freed"), must(w.pool("exit", keys[0], "--yes", **G)), need(until(lambda: w.on_chain()[keys[0]]["status"] == "withdrawal_done", 60), "no withdrawal")
    w.await_epoch(w.epoch() + 4), fails(w, "P67", free()), fails(w, "P67", free("--beacon", w.node("pool"), "--beacon", w.node("pool") + "/"))
    works(w, "P67", free("--beacon", w.node("pool"), "--beacon", w.node("fallback"))), unslashed(w, "P53")


def reorgs(w):
    """Every node follows a branch for some slots and comes back, again and again, beside a liar, restarts, resharings and the accounts."""
    *honest, dave, erin = w.found(5)
    keys, rng, done, codes = w.create(8), random.Random(1), threading.Event(), []
    dave.liar = liar_bin()
    open(w.path("dave.lies"), "w").write("equivocate"), dave.stop(), dave.start(), need(w.attest(keys, 90) and w.start_server(), "no votes")

    def load():
        while not done.is_set():
            codes.append(w.pool("refresh", *rng.sample(keys, 3), guardian=True)["code"])
    (thread := threading.Thread(target=load, daemon=True)).start()
    for _ in range(8):
        w.await_epoch(w.epoch() + 2, rng.uniform(0, 3)), w.ask("/lab/branch", True), time.sleep(rng.uniform(1, 3)), w.ask("/lab/branch", False)
        rng.choice(honest).cli("restart")
    done.set(), thread.join(), claim(w, "P39", w.attest(keys, 30), f"all keys attest after eight reorgs; the refreshes exit {codes}"), w.await_epoch(w.epoch() + 4)
    report = must(w.pool("report"))
    books = w.ask("/lab/books", [report["from_epoch"], report["to_epoch"]])
    want = [sum(v for b in books["validators"] for k, v in b.items() if k.endswith("_gwei")), sum(int(p["wei"]) // 10 ** 9 for p in books["proposals"])]
    got = [int(report["total"]["figures"][k]) for k in ("consensus_gwei", "execution_gwei")]
    claim(w, "P125 P127", got == want, f"across the reorgs the report has {got}, and the chain {want}"), unslashed(w, "B7 P4")


if __name__ == "__main__":
    tour(globals(), dict(api=dict(slot=1), sweep=dict(slot=1), life=dict(slot=1, chain_flags=("--withdrawal-epochs", "2")), inputs=dict(slot=1), owner=dict(slot=1), reorgs=dict(slot=1, slots_per_epoch=4)))
