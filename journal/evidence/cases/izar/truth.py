#!/usr/bin/env python3
"""Holds `pool status`, `status` and `--can-stop` against the chain, under one fault after another.
truth.py SIZE FAULT...   A fault is MODE:MEMBERS joined by +, such as stuck:01 or kill:0+fallback-syncing:123."""
from lib import *
from node import Node
import resource


def script(n):
    size = int(sys.argv[1])
    names = (FOUR + ["erin", "frank", "grace"])[:size]
    n.chain(0, "--slots-per-epoch", 4, "--all-duties", "--record", "record", slot="1500ms")
    nodes = {m: [Node(n) for _ in range(1 + ("fallback" in str(sys.argv)))] for m in names}
    n.found(names, {m: [x.url for x in nodes[m]] for m in names})
    n.create(4, "--size", size)
    n.await_epoch(n.epoch() + 2)

    page = f"127.0.0.1:{n.port()}"
    n.spawn("serve", "splitkey", "pool", "serve", "--dir", "tidewell", "--listen", page)
    totals = [0] * 4
    time.sleep(8)

    def fail(mode, m, on):
        if mode in ("kill", "wipe"):
            n.kill(m) if on else n.start(m)
            if on and mode == "wipe":
                shutil.rmtree(m + "/data")
        elif mode == "pause":
            os.killpg(n.procs[m].pid, signal.SIGSTOP if on else signal.SIGCONT)
        elif mode == "full":
            resource.prlimit(int(open(m + "/run/worker.pid").read()), resource.RLIMIT_FSIZE, (0 if on else -1, -1))
        else:
            nodes[m][mode.startswith("fallback-")].set(mode.removeprefix("fallback-") * on)

    def look(label):
        doc = json.load(urllib.request.urlopen(n.beacon + "/lab/validators"))
        ages = [int(doc["epoch"]) - int(v["last_attested_epoch"]) for v in doc["validators"]]
        now = [sum(v[k][c] for v in doc["validators"]) for k in ("attestations", "proposals") for c in ("landed", "owed")]
        label += " votes %d/%d blocks %d/%d" % tuple(a - b for a, b in zip(now, totals))
        totals[:] = now
        metrics = urllib.request.urlopen(f"http://{page}/metrics").read().decode()
        label += " page " + str(re.findall(r'(?:signing|state)="(\w+)"\S* ([1-9]\d*)', metrics))
        r = n.pool("status", "--read-only", "--timeout", "2s")
        says = [n.run("splitkey", "status", "--dir", m) for m in names]
        stops = [n.run("splitkey", "status", "--dir", m, "--can-stop", "--for", "1h").text for m in names]
        stops = "".join("-" if "without us" in t else "y" if "epoch" in t else "?" for t in stops)
        say(label, "ages", ages, "pool", r.returncode, "members", [s.returncode for s in says], "peers carry", stops,
            "MISMATCH" * ((max(ages) > 2) != bool(r.returncode)), "SLASHED" * any(v["slashed"] for v in doc["validators"]))
        open("looks.txt", "a").write(f"\n===== {label} {ages}\n{r.text}\n{says[0].text}\n{says[-1].text}")
    look("calm")
    for fault in sys.argv[2:]:
        parts = [(p.split(":")[0], names[int(i)]) for p in fault.split("+") for i in p.split(":")[1]]
        for mode, m in parts:
            fail(mode, m, True)
        n.await_epoch(n.epoch() + 4)
        time.sleep(2)
        look(fault)
        for mode, m in parts:
            fail(mode, m, False)
        n.await_epoch(n.epoch() + 3)
        time.sleep(2)
        look("  after " + fault)


main(script)
