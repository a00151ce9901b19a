#!/usr/bin/env python3
"""drive.py SEED SECONDS MODE: changes keys in committees of 7 under faults and reorgs, and checks the record.

MODE is `within` (at most two faulty operators), `wild` (up to five, and committees of 4 too) or `reorgs` (no other fault).
"""
from reorgs import *

SEED, SECONDS, MODE = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
NAMES = [f"op{i}" for i in range(9)]


def check(w):
    draw, node, breaches, over = random.Random(SEED), Reorgs(w, 24), [], threading.Event()
    w.mount(NAMES)
    for i, n in enumerate(NAMES):
        w.ports[n], w.groups[n] = [free_port()] * 2, 3000 + i
    late = Node(w)
    late.late = True
    flags = lambda n: ["--execution", node.url, *(["--beacon", late.url] if MODE == "wild" and n < "op4" else [])]
    w.init(NEW, NAMES)
    w.pool(NEW, "init", "--name", "pool", "--beacon", w.url, "--execution", node.url, "--delay", "1s", "--withdrawal-address",
           "0x" + "11" * 20, "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in NAMES))
    w.serve(NEW, NAMES)
    each(lambda n: w.start(NEW, [n], *flags(n)), NAMES)

    def breach(*words):
        breaches.append(words)
        say("BREACH", *words)

    def on_send():
        if node.doomed is None and node.at + 1 < len(node.chains) and random.random() < (0.6 if MODE == "reorgs" else 0.25):
            node.doom()
            threading.Timer(random.uniform(2, 5.5), node.reorg, [random.random() < 0.5]).start()
    node.on_send = on_send
    keys = w.create(NEW, NAMES[:7], 4)
    imported, stopped, down, lock = {}, {}, {}, threading.Lock()

    def firewall(n, rules):
        sh("nft", "-f", "-", input=f"table inet {n} {{\nchain out {{\ntype filter hook output priority 0;\n{rules}\n}}\n}}")

    def fault(n, kind, seconds, draw):
        port, others = w.ports[n][0], [o for o in NAMES if o != n]
        ports = lambda names: "{" + ",".join(str(w.ports[o][0]) for o in names) + "}"
        pid = w.running[n].pid
        if kind == "kill":
            w.kill([n]), over.wait(seconds), w.start(NEW, [n], *flags(n))
        elif kind == "worker":
            os.kill(w.worker(n), signal.SIGKILL)
        elif kind == "pause":
            os.killpg(pid, signal.SIGSTOP), over.wait(seconds), os.killpg(pid, signal.SIGCONT)
        elif kind == "full":
            w.fill(n), over.wait(seconds), w.unfill(n)
        elif kind == "read-only":
            for flag in "+i", "-i":
                subprocess.run(["chattr", "-R", flag, w.path(n)], capture_output=True)
                over.wait(seconds * (flag == "+i"))
        elif kind == "image":
            os.killpg(pid, signal.SIGSTOP), w.copy(n, n + ".image"), os.killpg(pid, signal.SIGCONT)
            over.wait(seconds), w.kill([n])
            if MODE == "wild" and n != "op0":  # more old vaults would lose keys, as the manual says
                shutil.copy(w.path(n, "keys.vault"), w.path(n + ".image"))
            sh("find", w.path(n), "-mindepth", "1", "-delete"), sh("cp", "-a", w.path(n + ".image") + "/.", w.path(n))
            w.start(NEW, [n], *flags(n))
        else:
            some = draw.sample(others, 4)
            groups = "{" + ",".join(str(w.groups[o]) for o in some) + "}"
            firewall(n, {"cut": f"meta skgid {w.groups[n]} drop\nth dport {port} drop",
                         "no-peers": f"meta skgid {w.groups[n]} th dport {ports(others)} drop\nth dport {port} drop",
                         "some-peers": f"meta skgid {w.groups[n]} th dport {ports(some)} drop\nmeta skgid {groups} th dport {port} drop",
                         "no-execution": f"meta skgid {w.groups[n]} th dport {node.url.split(':')[-1]} drop"}[kind])
            over.wait(seconds), sh("nft", "delete", "table", "inet", n)

    def faults(number):
        draw = random.Random(SEED * 100 + number)
        while not over.wait(draw.uniform(0, 12)):
            kind = draw.choice("kill worker pause full read-only image image cut no-peers some-peers no-execution".split())
            with lock:
                choice = [o for o in NAMES if o not in down]
                # A restored member may lack shares until the next resharing, so the same two have all faults.
                n = NAMES[number] if MODE == "within" else draw.choice(choice)
                down[n] = kind
            say("fault", n, kind, "epoch", w.epoch())
            try:
                fault(n, kind, draw.uniform(2, 25 if MODE == "within" else 14), draw)
            except Exception as e:
                return breach("fault", n, kind, repr(e))
            say("healed", n, kind)
            over.wait(3 if MODE == "within" else draw.uniform(5, 30))
            del down[n]
    w.await_votes(keys)
    threads = [threading.Thread(target=faults, args=[i], daemon=True) for i in range({"within": 2, "wild": 5, "reorgs": 0}[MODE])]
    [t.start() for t in threads]

    def order(*args, tries=3):
        for _ in range(tries):
            without = []
            if MODE == "within" and args[0] in ("move", "refresh"):
                without = ["--without", "op0", "--without", "op1"]
            r = w.pool(NEW, *args, *without, must=False, seconds=300)
            if r.returncode == 0:
                return r
            say("failed:", r.stdout[-1200:])

    def stop(key):
        if order("stop", imported[key] + "/keystore-0.json", "--keystore-password-file", "keystore.password", "--export", key[:10] + ".json", "--yes"):
            stopped[key] = json.load(open(w.path(key[:10] + ".json")))["data"][0]
    end, stopping, importing = time.time() + SECONDS, set(), {}
    while time.time() < end:
        kind, members = draw.choice("move move refresh import stop create".split()), draw.sample(NAMES, draw.choice([7] if MODE == "within" else [4, 7]))
        if kind == "move":
            order("move", *draw.sample(keys, 3), "--to", ",".join(members))
        elif kind == "refresh":
            order("refresh", *keys)
        elif kind == "create":
            w.pool(NEW, "plan", "--validators", "1", "--committee", ",".join(members), guardian=False, must=False)
            order("create")
        elif kind == "import":
            key, = w.keystores(folder := f"keys{len(imported)}", 1)
            imported[key] = folder
            w.deposit(key)
            if order(*w.importing(folder, members)):
                keys.append(key)
            else:
                importing[key] = members
        elif some := [k for k in keys if k in imported]:
            keys.remove(some[0]), stopping.add(some[0]), stop(some[0])
    over.set()
    [t.join() for t in threads]
    node.on_send = None
    say("all faults have ended in epoch", w.epoch())
    w.wait_epochs(3)
    for key, members in importing.items():
        keys.append(key)
        order(*w.importing(imported[key], members)) or breach("an import cannot be finished")
    [stop(key) for key in stopping - set(stopped)]
    order("resume") or breach("resume fails")
    for file in glob.glob(w.path("pool", "deposits", "*", "deposit_data.json")):
        if new := {"0x" + d["pubkey"] for d in json.load(open(file))} - set(keys):
            w.deposit(file)
            keys += new
    since = w.epoch()
    until(lambda: set(keys) <= w.voted_after(since), 60) or breach("some keys do not attest", set(keys) - w.voted_after(since))
    w.wait_epochs(3)
    say(w.pool(NEW, "status", guardian=False, must=False).stdout)
    for v in w.overview()["validators"]:
        say(v["index"], v["pubkey"][:10], v["pubkey"] in imported, v["attestations"], v["proposals"])
        v["slashed"] and breach("slashed", v)
        if (h := stopped.get(v["pubkey"])) and int(v["last_attested_epoch"]) > int(h["signed_attestations"][0]["target_epoch"]):
            breach("a vote lies over the exported history", v, h)
    stopping - set(stopped) and breach("a stop cannot be finished")
    order("exit", "--all", "--save", "exits.json", tries=1) or breach("some keys cannot exit")
    for n in NAMES:
        re.search(r"panic|fatal error", w.log(n)) and breach("panic", n)
        open(w.path(n + ".status"), "w").write(w.status(n))
    w.chain.send_signal(signal.SIGINT), w.chain.wait(30)
    say(len(breaches), "breaches")
    return int(bool(breaches))


main(check)
