#!/usr/bin/env python3
"""Sends a pool a steady mix of commands and requests beside faults, and records it all. See README.md."""
import argparse, os, sys
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from lib import *

SHORT = ("--timeout", "4s")
CUSTOMERS = ["acme", "zed", "=1+1", "007", "Ünï, Ltd"]
ORDERS = dict(create=4, import_=3, replace=1.5, refresh=3, resize=2, move=2, rebalance=0.5, policy=2, own_policy=2, settings=3, exit=2,
              saved_exit=1, top_up=1, stop=2, free=1, hot_key=0.4, admit=1, depart=0.4, again=3)
FAULTS = dict(kill=4, kill_worker=2, term=2, restart=2, pause=3, isolate=2, link=1, pool_link=2, node=3, restore=2, old_disk=2, lose_data=2,
              full_disk=1, server_kill=3, server_term=1, server_pause=1, pool_node=2, store_crash=1.5, store_lost=0.7, store_old=0.7, store_full=2, reboot_many=0.3)
KNOWN = dict(stale_date=1, skew=1, no_finality=0.7)  # the faults behind M10, M68 and M185


def pick(rng, weights): return rng.choices(list(weights), list(weights.values()))[0]


class Drive:
    def __init__(self, o):
        self.o, self.ending, self.threads = o, threading.Event(), []
        self.w = w = World(o.out, o.slot, o.slots_per_epoch, ("--withdrawal-epochs", "2", *["--all-duties"] * o.all_duties), isolated=True)
        for name in NAMES[:o.operators] + ["pool"]:
            os.makedirs(w.path(name))
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m,mode=700", name, w.path(name)], check=True)
        w.found(o.operators, *(("--store", w.start_postgres()) if o.postgres else ()), *("--beacon", w.node("fallback")) * o.pool_fallback,
                operator_flags=lambda name: ("--beacon", w.node("fallback")) * o.fallback)
        self.sent = set(w.create(o.validators, "--batch", "first", "--customer", "acme"))
        self.folders = ["pool", "pool2"][:1 + o.postgres]
        for folder in self.folders[1:] + ["rival"] * o.rival:
            os.makedirs(w.path(folder))
            for name in "definition.json", "pool.yaml", "pool.vault":
                shutil.copy(w.path("pool", name), w.path(folder))
        self.delegation = ["delegate", "--validators", 500, "--exits", 200, "--exit-any"]
        must(w.pool(*self.delegation, guardian=True))
        if o.mend:
            must(w.pool("rule", "--spares", ",".join(NAMES[:o.operators][-3:]), "--after", "15s", "--pause", "30s", guardian=True))
        self.serve_flags = (*SHORT, *["--mend"] * o.mend)
        self.retired, self.imports, self.leaving, self.open, self.jobs, self.orders = set(), {}, set(), [], {}, 0
        self.turns = {name: threading.Lock() for name in [*w.operators, "server", "pool"]}
        self.view, self.made, self.dead = w.status(), [], NAMES[1:1 + o.dead]
        each(self.back_up, w.operators.values())
        self.back_up_store()
        need(w.start_server(*self.serve_flags), "the server did not start")

    def loop(self, name, step, pause):
        def run(rng=random.Random(f"{self.o.seed} {name}")):
            while not self.ending.is_set():
                try:
                    step(rng)
                except Exception:
                    self.w.note("driver error", text=traceback.format_exc())
                self.ending.wait(rng.uniform(0, 2 * pause))
        self.threads.append(threading.Thread(target=run))
        self.threads[-1].start()

    def some_keys(self, rng, most, states=("active",)):
        keys = sorted(k for k, v in self.view.items() if v["status"] in states and k not in self.leaving)
        return rng.sample(keys, min(len(keys), rng.randint(1, most)))

    def serving(self): return [n for n in self.w.operators if n not in self.retired and n not in self.dead]

    # The owner: one order after another, each repeated until it succeeds or has had its tries.

    def order(self, rng, *steps, dir=None, **tags):
        self.orders += 1
        order = dict(id=self.orders, steps=steps, dir=dir or rng.choice(self.folders), tags=tags)
        for _ in range(3):
            if self.attempt(order, rng):
                self.made += [order] * (steps[-1][0] in ("create", "refresh", "top-up", "stop", "exit"))
                return True
            time.sleep(3)
        if steps[-1][0] in ("create", "import", "stop", "replace", "hot-key", "delegate"):
            self.open.append(order)
        else:
            self.attempt(dict(order, id=None, steps=[["resume"]], tags={}))

    def attempt(self, order, rng=None):
        for args in order["steps"]:
            spare = [flag for flag, verbs in {"--leave-out": "plan import resize replace rebalance", "--without": "refresh resize replace rebalance resume"}.items()
                     if args[0] in verbs.split() for name in self.dead for flag in (flag, name)]
            for _ in range(60):
                result = self.give(order, *args, *SHORT, *spare, dir=order["dir"], guardian=args[0] not in ("plan", "broadcast"), order=order["id"],
                                     meddle=rng and self.o.faults and self.meddler(rng), **order["tags"])
                if result["error"] != "busy":
                    break
                time.sleep(2)
            for file in (result["doc"] or {}).get("deposits") or []:
                self.take_deposits(json.load(open(self.w.path(file["file"]))), order=order["id"], **file)
            if args[0] == "stop" and result["code"] == 0:
                self.w.note("history", who="stop", doc=json.load(open(self.w.path(args[-2]))))
            if result["code"]:
                return False
        self.view = self.w.status(dir=order["dir"], after=order["id"]) or self.view
        return True

    def give(self, _, /, *args, **options): return self.w.pool(*args, **options)

    def take_deposits(self, deposits, **source):
        self.w.note("deposit file", deposits=[{k: d[k] for k in ("pubkey", "amount", "withdrawal_credentials")} for d in deposits], **source)
        with self.w.lock:
            new = [d for d in deposits if ("top-ups" in source.get("file", "") and source["new"]) or "0x" + d["pubkey"] not in self.sent]
            self.sent |= set(new and self.w.deposit(new))

    def meddler(self, rng):
        number, delay = rng.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT, signal.SIGSTOP]), rng.uniform(1, 10)

        def meddle(process, did):
            time.sleep(delay)
            if process.poll() is None:
                did.append(number.name)
                send(process, number)
                time.sleep(9 if number == signal.SIGSTOP else 0)
                send(process, signal.SIGCONT)
        return meddle if rng.random() < 0.25 else None

    def own(self, rng):
        if self.open and rng.random() < 0.4:
            self.open = [order for order in self.open if not self.attempt(order)]
        getattr(self, "o_" + pick(rng, {k: v for k, v in ORDERS.items() if re.search(self.o.orders, k)}))(rng)

    def compete(self, rng):
        """A copy of the folder, with a store of its own, that reshares at the same time."""
        self.order(rng, rng.choice([["refresh", *self.some_keys(rng, 12)], ["resize", *self.some_keys(rng, 6), "--size", rng.choice([4, 7])],
                                    ["move", *self.some_keys(rng, 6), "--to", ",".join(rng.sample(self.serving(), 4))]]), dir="rival")

    def address(self, rng): return "0x%040d" % rng.randrange(10 ** 39, 10 ** 40)

    def o_create(self, rng):
        batch = ("--batch", f"batch-{self.orders}")
        self.order(rng, ["plan", "--validators", rng.randint(1, 3), "--size", rng.choice("447"), "--customer", rng.choice(CUSTOMERS), *batch,
                         *rng.choice([(), ("--fee-recipient", self.address(rng))])], ["create", *batch])

    def o_again(self, rng):
        if self.made:
            order = rng.choice(self.made)
            self.attempt(dict(order, id=-order["id"], tags=order["tags"] | dict(again=True)))

    def o_import_(self, rng):
        file, key = self.w.new_keystore()
        self.w.ask("/lab/validators", [key])
        self.imports[key], epoch = file, self.w.epoch()
        root = self.w.ask("/eth/v1/beacon/genesis")["data"]["genesis_validators_root"]
        json.dump(dict(metadata=dict(interchange_format_version="5", genesis_validators_root=root), data=[dict(
            pubkey=key, signed_blocks=[], signed_attestations=[dict(source_epoch=str(epoch - 1), target_epoch=str(epoch))])]), open(self.w.path("history-" + file), "w"))
        self.order(rng, ["import", file, *KEYSTORE, "--history", "history-" + file, "--customer", rng.choice(CUSTOMERS),
                         *rng.choice([(), (), ("--first-epoch", epoch + 16)])], key=key)

    def o_replace(self, rng):
        if len(self.serving()) > 7:
            self.retired.add(leaver := rng.choice(self.serving()))
            self.order(rng, ["replace", leaver])

    def o_admit(self, rng):
        if self.retired and not self.open and self.order(rng, ["add", (name := min(self.retired)) + "/record.json"], ["resume"]):
            self.retired.remove(name)

    def o_refresh(self, rng):
        if log := self.w.pool("log")["doc"]:
            without = [n for n in self.serving() if not self.w.operators[n].running()][:1]
            self.order(rng, ["refresh", *self.some_keys(rng, 8, ("active", "pending")), "--up-to-record", log["records"], *["--without"] * len(without), *without])

    def o_resize(self, rng): self.order(rng, ["resize", *self.some_keys(rng, 3), "--size", rng.choice([4, 7])])
    def o_move(self, rng): self.order(rng, ["move", *self.some_keys(rng, 3), "--to", ",".join(rng.sample(self.serving(), 4))])
    def o_rebalance(self, rng): self.order(rng, ["rebalance"])
    def o_top_up(self, rng): self.order(rng, ["top-up", *self.some_keys(rng, 2), "--amount", self.orders % 30 + 1])
    def o_free(self, rng): self.order(rng, ["free", "--all", "--one-node"])

    def change(self, rng): return rng.choice([("--fee-recipient", self.address(rng)), ("--graffiti", f"g{self.orders}")])

    def o_policy(self, rng):
        self.order(rng, ["policy", *self.change(rng), *rng.choice([(), (), ("--from-epoch", self.w.epoch() + 40)]),
                         *([rng.choice(["--builder", "--builder=false"])] if self.o.all_duties else ())])

    def o_own_policy(self, rng): self.order(rng, ["policy", *self.some_keys(rng, 5), *self.change(rng)])

    def o_settings(self, rng):
        column = rng.choice(["customer", "fee_recipient", "graffiti"])
        value = dict(customer=lambda: rng.choice(CUSTOMERS), fee_recipient=lambda: rng.choice([self.address(rng), ""]), graffiti=lambda: f"s{self.orders}")
        rows, file = {k: value[column]() for k in self.some_keys(rng, 6)}, f"settings-{self.orders}.csv"
        mark = "'" * (column == "customer")
        open(self.w.path(file), "w").write(f"pubkey,{column}\n" + "".join(f'{k},"{mark}{v}"\n' for k, v in rows.items()))
        self.order(rng, ["settings", "apply", file, "--yes"], column=column, rows=rows)

    def o_exit(self, rng):
        self.leaving |= set(keys := self.some_keys(rng, 1))
        self.order(rng, ["exit", *keys, "--yes"])

    def o_saved_exit(self, rng):
        keys, folder = self.some_keys(rng, 2), f"exits-{self.orders}"
        if self.order(rng, ["exit", *keys, "--save-each", folder]) and rng.random() < 0.5:
            self.leaving |= set(keys)
            self.order(rng, ["broadcast", folder, "--yes"], keys=keys)

    def o_depart(self, rng):
        for key in set(self.some_keys(rng, 1)) - set(self.imports):
            self.leaving.add(key)
            self.w.note("departure", key=key, answer=self.w.ask("/lab/departures", dict(pubkey=key, caller=WITHDRAWAL)))

    def o_stop(self, rng):
        for key in [k for k in self.imports if k in self.view and k not in self.leaving and self.view[k]["signing"] == "safe"][:1]:
            self.leaving.add(key)
            self.open = [order for order in self.open if order["tags"].get("key") != key]
            self.order(rng, ["stop", self.imports[key], *KEYSTORE, "--export", f"stopped-{key[2:10]}.json", "--yes"], key=key)

    def o_hot_key(self, rng):
        old = self.w.pool("status", "--read-only")["doc"]["log"]["hot_key"]
        if self.order(rng, ["hot-key", "--replace", old], self.delegation, dir="pool"):
            for folder in self.folders[1:] + ["rival"] * self.o.rival:
                shutil.copy(self.w.path("pool/pool.vault"), self.w.path(folder))

    # A client of the HTTP API.

    def call(self, rng):
        waiting = [key for key, job in self.jobs.items() if not job.get("done") and job["tries"] < 4]
        if rng.random() < self.o.jobs and len(waiting) < 2:
            if rng.random() < 0.6 or not self.some_keys(random, 1):
                path, body = "/v1/validators", dict(count=rng.randint(1, 3), size=rng.choice([4, 4, 7]), customer=rng.choice(CUSTOMERS))
                body |= rng.choice([{}, dict(graffiti=f"j{len(self.jobs)}"), dict(compounding=True, amount_gwei=40 * 10 ** 9)])
            else:
                path, body = "/v1/exits", dict(pubkeys=self.some_keys(rng, 2), send=rng.random() < 0.5)
                self.leaving |= set(body["pubkeys"] * body["send"])
            self.jobs[f"job-{len(self.jobs)}"] = dict(path=path, body=body, tries=0)
        for key in waiting + rng.sample(sorted(self.jobs), min(len(self.jobs), rng.random() < 0.3)):
            self.follow(key, repeat=rng.random() < 0.2 and self.jobs[key].get("done"))
        if rng.random() < 0.1:
            known = [key for key, job in self.jobs.items() if "id" in job]
            self.w.api(**rng.choice([
                dict(path="/v1/jobs", token="wrong", expect=401), dict(path="/v1/jobs/0123", expect=404),
                dict(path="/v1/validators", body=dict(count=1), key="bad key!", expect=400),
                dict(path="/v1/validators", body=dict(count=rng.choice([0, 2049])), key="bad-count", expect=400),
                dict(path="/v1/validators", body=dict(count=1, graffiti="x" * 33), key="bad-graffiti", expect=400),
                dict(path="/v1/validators", body=dict(count=1, fee_recipient=FEES), key="bad-field", expect=400),
                dict(path="/v1/validators", body=b" " * 263000 + b"{}", key="large", expect=413),
                *[dict(path="/v1/validators", body=dict(count=9), key=key, expect=409) for key in known[-3:]]]))

    def follow(self, key, repeat=False):
        job = self.jobs[key]
        answer = self.w.api(job["path"], job["body"], key) if repeat or "id" not in job else self.w.api("/v1/jobs/" + job["id"], job=key)
        if answer["status"] in (200, 202):
            job["id"], state = answer["doc"]["id"], answer["doc"]["state"]
            if state == "failed" and job["tries"] < 4 and time.time() > job.get("tried", 0) + 20:
                job.update(tries=job["tries"] + 1, tried=time.time())
                self.w.api(job["path"], job["body"], key)
            elif state == "done":
                result = self.w.api(f"/v1/jobs/{job['id']}/" + ("exits" if "pubkeys" in job["body"] else "deposits"), job=key)
                if result["status"] == 200 and not job.get("done") and "count" in job["body"]:
                    self.take_deposits(result["doc"], job=key)
                job["done"] = job.get("done") or result["status"] == 200

    # Readers.

    def read(self, rng, kind=None, **tags):
        w, dir = self.w, rng.choice(self.folders)
        kind = kind or rng.choice(["status", "status", "log", "report", "settings", "delegations", "scorecard", "verify", "export", "doctor"])
        if kind == "status":
            self.view = w.status(dir=dir, **tags) or self.view
        elif kind == "report":
            first = w.pool("report", "--by", "validator", dir=dir, **tags)["doc"] or {}
            if first.get("rows"):
                span = first["from_epoch"], first["to_epoch"]
                w.note("books", span=span, doc=w.ask("/lab/books", span))
                for by in ["operator"], ["customer", "--payouts", f"payouts-{time.time()}.csv", "--pool-fee", 5, "--operator-fee", 2.5]:
                    w.pool("report", "--from", span[0], "--to", span[1], "--by", *by, dir=dir, **tags)
        elif kind == "verify":
            file = rng.choice(sorted(glob.glob("pool*/deposits/*/deposit_data.json", root_dir=w.root)))
            w.run("splitkey", "verify", file.split("/")[0] + "/cluster.json", "--deposits", file)
        elif kind == "export":
            o, file = rng.choice(list(w.operators.values())), f"export-{time.time()}.json"
            if (result := o.cli("slashing", "export", file))["code"] == 0:
                w.note("history", who=o.name, until=result["began"], doc=json.load(open(w.path(file))))
        elif kind == "doctor":
            rng.choice(list(w.operators.values())).cli(rng.choice(["status", "validators"]))
        else:
            w.pool(*dict(settings=["settings", "list"]).get(kind, [kind]), dir=dir, **tags)

    def sample(self, rng):
        w = self.w
        for path in "/v1/validators?limit=1000", "/v1/operators", "/v1/pool", "/v1/jobs?limit=1000", *["/v1/history", "/v1/accounts"] * (rng.random() < 0.15):
            w.api(path)
        w.note("chain", epoch=w.epoch(), validators={k: [v["index"], v["status"], v["slashed"]] for k, v in w.on_chain().items()})

    def probe(self, rng):
        o, began = rng.choice(list(self.w.operators.values())), time.time()
        self.w.note("probe", who=o.name, began=began, healthz=o.get("/healthz")[0], readyz=o.get("/readyz"))

    # Faults. Each is noted when it has ended, with when it began.

    def back_up(self, o):
        if o.cli("backup", file := o.name + ".backup")["code"] and os.path.exists(self.w.path(file + ".new")):  # the manual's case of erased shares
            os.rename(self.w.path(file + ".new"), self.w.path(file))
        send(o.process, signal.SIGSTOP)  # for a few milliseconds, so that the image is of one moment
        subprocess.run(f"rm -rf {o.name}.image; cp -a {o.name} {o.name}.image", shell=True, cwd=self.w.root)
        send(o.process, signal.SIGCONT)

    def psql(self, program, *args):
        return subprocess.run([f"{self.w.pg}/{program}", "-h", "127.0.0.1", "-p", self.w.pg_port, "-U", "postgres", *args], cwd=self.w.root, capture_output=True, check=True)

    def back_up_store(self):
        self.psql("pg_dump", "-f", "store.old") if self.o.postgres else shutil.copy(self.w.path("pool/pool.db"), self.w.path("store.old"))

    def fault(self, rng):
        weights = {k: v for k, v in (FAULTS | KNOWN).items() if k not in self.o.skip.split(",") and re.search(self.o.only, k)}
        kind, (name, other), seconds = pick(rng, weights), rng.sample(list(self.w.operators), 2), rng.choice([0.5, 2, 5, 10, 20, 30])
        who = ["server"] if kind.startswith(("server", "store")) else ["pool"] if kind in ("pool_node", "no_finality") else [name, other] if kind == "link" \
            else rng.sample(list(self.w.operators), 5) if kind == "reboot_many" else [name]
        held = [n for n in who if self.turns[n].acquire(False)]
        began, detail = time.time(), None
        try:
            if held == who:
                self.w.note("fault begins", fault=kind, who=who)
                detail = self.strike(kind, who, seconds, rng)
        finally:
            if held == who:
                self.w.note("fault", fault=kind, who=who, began=began, detail=detail)
            for n in held:
                self.turns[n].release()

    def strike(self, kind, who, seconds, rng):
        w, o, shell = self.w, self.w.operators.get(who[0]), lambda line: subprocess.run(line, shell=True, cwd=self.w.root, capture_output=True)
        if kind in ("kill", "term", "reboot_many"):
            for name in who:
                began = time.time()
                w.operators[name].stop() if kind == "term" else w.operators[name].kill()
                w.note("stopped", who=name, how=kind, began=began, code=w.operators[name].process.returncode)
            time.sleep(seconds)
            each(lambda name: w.operators[name].start(), who)
        elif kind == "kill_worker":
            os.kill(int(open(w.path(o.name, "run/worker.pid")).read()), signal.SIGKILL)
            time.sleep(0.3)
            w.note("started", who=o.name, ok=until(lambda: o.get("/healthz")[0] == 200, 60))
        elif kind == "restart":
            o.cli("restart")
        elif kind in ("pause", "server_pause"):
            send(process := o.process if o else w.server, signal.SIGSTOP), time.sleep(seconds), send(process, signal.SIGCONT)
        elif kind in ("isolate", "link", "pool_link"):
            how, others = rng.choice(["drop", "reject"]), dict(isolate=set(w.operators) - {o.name}, link=who[1:], pool_link=["pool"])[kind]
            w.set_cuts(add=(cuts := [(o.name, b, how) for b in others])), time.sleep(seconds), w.set_cuts(remove=cuts)
            return how
        elif kind in ("node", "pool_node", "stale_date", "skew"):
            mode = dict(stale_date="stale_once", skew="skew").get(kind) or rng.choice(["down", "hang", "no_el"] + ["lose_tx"] * 2 * (not o))
            w.set_node(who[0], mode), time.sleep(2 if kind == "stale_date" else seconds), w.set_node(who[0], None)
            return mode
        elif kind == "no_finality":  # as the execution nodes show it
            final = w.ask("/", dict(jsonrpc="2.0", id=1, method="eth_getBlockByNumber", params=["finalized", False]))["result"]["number"]
            w.set_node("all", "final:" + final), time.sleep(10 + seconds), w.set_node("all", None)
        elif kind in ("full_disk", "store_full"):
            filler = w.path(o.name if o else "pool", "filler")
            shell(f"dd if=/dev/zero of={filler} bs=4k"), time.sleep(seconds), os.remove(filler)
        elif kind in ("restore", "old_disk", "lose_data"):
            if kind != "lose_data" and o.name != NAMES[self.o.seed % self.o.operators]:  # only one operator goes far back, so no key is lost
                self.back_up(o), time.sleep(min(seconds, 5))
            o.kill()
            what = rng.choice(["data/*", "pools/*.log", "torn data/*", "torn pools/*.log"]) if kind == "lose_data" else "*"
            for file in glob.glob(w.path(o.name, what.split()[-1])):
                os.truncate(file, rng.randrange(os.path.getsize(file) + 1)) if "torn" in what else shell("rm -r " + file)
            if kind != "lose_data":
                o.cli("restore", o.name + ".backup") if kind == "restore" else shell(f"cp -a {o.name}.image/. {o.name}")
            o.start()
            return what
        elif kind == "store_crash":
            if self.o.postgres:
                w.crash_postgres(), time.sleep(seconds), w.start_postgres()
        else:
            send(w.server, signal.SIGTERM if kind == "server_term" else signal.SIGKILL), w.server.wait()
            if kind.startswith("store") and self.o.postgres:
                self.psql("psql", "-d", "template1", "-c", "create database next")
                if kind == "store_old":
                    self.psql("psql", "-d", "next", "-f", "store.old")
                self.psql("psql", "-d", "template1", "-c", "drop database postgres with (force)", "-c", "alter database next rename to postgres")
            elif kind.startswith("store"):  # the pool's machine fails, with every command on it
                with w.lock:
                    for process in [p for p in w.processes if p.args[1:2] == ("pool",)]:
                        send(process, signal.SIGKILL)
                    shell("rm pool/pool.db" if kind == "store_lost" else "cp store.old pool/next; mv pool/next pool/pool.db")
            time.sleep(min(seconds, 10))
            until(lambda: w.start_server(*self.serve_flags), 120, 3)

    # The run.

    def run(self):
        w, o, rng = self.w, self.o, random.Random(self.o.seed)
        w.note("options", **vars(o))
        for name in self.dead:  # until the end, so that any other member's slow return costs duties
            self.turns[name].acquire(), w.note("fault begins", fault="dead", who=[name]), w.operators[name].kill()
        began = time.time()
        for name, step, pause in [("owner", self.own, 1), *[("rival", self.compete, 4)] * o.rival, ("client", self.call, 1.5), ("reader", self.read, 2), ("page", self.sample, 1.5),
                                  ("probe", self.probe, 0.3), *[(f"fault {i}", self.fault, 8) for i in range(o.faults)]]:
            self.loop(name, step, pause)
        time.sleep(60 * o.minutes)
        self.ending.set()
        for thread in self.threads:
            thread.join()
        for name in self.dead:
            w.operators[name].start(), w.note("fault", fault="dead", who=[name], began=began - 1, detail=None)
        self.dead = []
        self.ending.clear(), self.loop("page", self.sample, 1.5), w.note("calm")
        for _ in range(2):  # with no more faults, do what the documents say
            w.pool("resume", guardian=True, final=True)
            self.open = [order for order in self.open if not self.attempt(order)]
            for job in self.jobs.values():
                job.update(tries=3, tried=0)
            idle = lambda: [self.follow(k) for k, j in self.jobs.items() if not j.get("done")] == [] or \
                all(j["state"] in ("done", "failed") for j in w.api("/v1/jobs?limit=1000")["doc"]["jobs"])
            until(idle, 90, 2)
        lacking = [v["pubkey"] for v in w.pool("status")["doc"]["validators"] if "no_share" in v.get("causes", []) and v["signing"] != "ended"]
        if lacking:
            w.pool("refresh", *lacking, guardian=True, final=True)
        w.await_epoch(w.epoch() + 6)
        w.note("end", open=[order["id"] for order in self.open], epoch=w.epoch())
        w.pool("status", final=True)
        for kind in "log", "report", "settings", "delegations":
            self.read(rng, kind, final=True)
        for key in self.jobs:
            self.follow(key)
        each(lambda x: (x.cli("validators", final=True), x.cli("status", final=True)), w.operators.values())
        self.ending.set(), self.threads[-1].join(), send(w.chain, signal.SIGINT), w.chain.wait()


def main(Drive):
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default in dict(seed=1, minutes=8.0, operators=12, validators=24, slot=2, slots_per_epoch=2, faults=2, skip="", only="", orders="", jobs=0.035, out="runs/record").items():
        parser.add_argument("--" + flag.replace("_", "-"), type=type(default), default=default)
    for flag in "postgres", "mend", "all-duties", "rival", "dead", "fallback", "pool-fallback", "liar":
        parser.add_argument("--" + flag, action="store_true")
    options = parser.parse_args()
    if os.getpid() != 1:  # start again with our own network, mounts and process ids: all that we start ends with us
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-u", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    need(not os.path.exists(options.out), options.out + " exists")
    drive = Drive(options)
    try:
        drive.run()
    finally:
        drive.ending.set(), drive.w.close()


if __name__ == "__main__":
    main(Drive)
