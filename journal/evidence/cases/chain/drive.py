#!/usr/bin/env python3
"""drive.py SEED SECONDS WORD...: changes keys in committees of 7 under faults, and checks every attestation that was sent.

`stalls`: finality is lost during commands. `mixed`: four of nine operators run v0.3.0. `disks`: two operators' disks fill, fail and hang.
`wild`: so do those of any five, who also die and go back to old images. `restarts`: healthy operators get `splitkey restart`.
`flips`: one operator at a time changes to the other release, in either direction, and each command is of either release.
"""
from lib import *

SEED, SECONDS, WORDS = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
NAMES = [f"op{i}" for i in range(9)]
on_old = set(NAMES[1::2] * ("mixed" in WORDS))
release = lambda n: OLD if n in on_old else NEW


def check(w):
    draw, node, late, over, breaches, down = random.Random(SEED), Node(w), Node(w), threading.Event(), [], set()
    late.late, late.votes = True, node.votes
    start = lambda n: w.start(release(n), [n], "--beacon", late.url if "wild" in WORDS and n < "op4" else node.url)
    w.mount(NAMES)
    each(lambda n: w.init(release(n), [n]), NAMES)
    w.pool(NEW, "init", "--name", "pool", "--beacon", node.url, "--delay", "1s", "--withdrawal-address", "0x" + "11" * 20,
           "--fee-recipient", "0x" + "22" * 20, *(n + "/record.json" for n in NAMES))
    each(lambda n: (w.serve(release(n), [n]), start(n)), NAMES)
    keys = w.create(NEW, NAMES[:7], 4)
    w.await_votes(keys)
    first, imported, stopped, unfinished = w.now(), {}, {}, []

    def breach(*words): breaches.append(words), say("BREACH", *words)

    def fault(n, kind, seconds):
        if kind == "full":
            w.fill(n), over.wait(seconds), w.unfill(n)
        elif kind == "read-only":
            for flag in "+i", "-i":
                subprocess.run(["chattr", "-R", flag, w.path(n)], capture_output=True)
                over.wait(seconds * (flag == "+i"))
        elif kind == "kill":
            w.kill([n]), over.wait(seconds), start(n)
        elif kind == "flip":
            w.stop([n]), on_old.symmetric_difference_update([n]), start(n), over.wait(6)
        elif kind == "restart":
            w.run(release(n), "splitkey", "restart", "--dir", n)
        elif kind == "image":
            pid = w.running[n].pid
            os.killpg(pid, signal.SIGSTOP), w.copy(n, n + ".image"), os.killpg(pid, signal.SIGCONT)
            over.wait(seconds), w.kill([n])
            if n != "op0":  # more old vaults would lose keys, as the manual says
                shutil.copy(w.path(n, "keys.vault"), w.path(n + ".image"))
            sh("find", w.path(n), "-mindepth", "1", "-delete"), sh("cp", "-a", w.path(n + ".image") + "/.", w.path(n))
            start(n)
        else:
            heal = w.break_fsync(n, kind)
            over.wait(seconds), heal()

    def faults(number):
        draw = random.Random(SEED * 100 + number)
        while not over.wait(draw.uniform(2, 14)):
            kinds = [k for k in ("restart", "flip") if k + "s" in WORDS] or "full read-only hang fail flaky slow".split() + ["kill", "image"] * 2 * ("wild" in WORDS)
            kind, n = draw.choice(kinds), NAMES[number] if "disks" in WORDS else draw.choice([o for o in NAMES if o not in down])
            down.add(n), say("fault", n, kind, "in epoch", w.now())
            try:
                fault(n, kind, draw.uniform(2, 40 if "disks" in WORDS else 14))
            except Exception as e:
                breach("fault", n, kind, repr(e))
            say("healed", n, "in epoch", w.now())
            over.wait(draw.uniform(5, 25) if "wild" in WORDS else 2), down.discard(n)
    count = 5 if "wild" in WORDS else 2 if "disks" in WORDS else int("restarts" in WORDS or "flips" in WORDS)
    threads = [threading.Thread(target=faults, args=[i], daemon=True) for i in range(count)]
    [t.start() for t in threads]

    def stall(epochs):
        if not over.is_set() and (not node.stall or node.stall["until"] < w.now()):
            node.lose_finality(epochs)
            late.stall = node.stall

    def order(*args, tries=2):
        if "stalls" in WORDS:
            threading.Timer(draw.uniform(0, 16), stall, [draw.choice([1, 2, 3, 6, 18])]).start()
        without = ["--without", "op0", "--without", "op1"] * ("disks" in WORDS and args[0] in ("move", "refresh"))
        for _ in range(tries):
            say("begin", args[0], args[-1][-40:], "in epoch", w.now())
            if (r := w.pool(draw.choice([OLD, NEW]) if "flips" in WORDS else NEW, *args, *without, must=False, seconds=300)).returncode == 0:
                return True
            say("failed:", r.stdout[-1200:])
        if args[0] in ("import", "stop") and not over.is_set():
            unfinished.append(args)

    end, kinds = time.time() + SECONDS, []
    while time.time() < end:
        kinds = kinds or ["stop", *draw.sample(["move", "move", "refresh"], 2), "import"]
        kind, members = kinds.pop(), draw.sample(NAMES, draw.choice([4, 7]) if "wild" in WORDS else 7)
        if kind == "move":
            order("move", *keys, "--to", ",".join(members))
        elif kind == "refresh":
            order("refresh", *keys)
        elif kind == "import":
            key, = w.keystores(folder := f"keys{len(imported)}", 1)
            imported[key] = folder
            w.deposit(key), keys.append(key)
            order(*w.importing(folder, members))
            index = w.index(key)
            until(lambda: any(v[0] == index for v in node.votes), 40) or say("the import has not voted yet")
        else:
            key = keys.pop()
            stopped[key] = key[:10] + ".json"
            order("stop", imported[key] + "/keystore-0.json", "--keystore-password-file", "keystore.password", "--export", stopped[key], "--yes")
    over.set()
    [t.join() for t in threads]
    until(lambda: not node.stall or node.stall["until"] < w.now(), 100)
    w.wait_epochs(3)
    for args in unfinished:
        order(*args) or args[0] == "import" or breach("cannot finish", args)
    order("resume") or breach("resume fails")
    since = w.epoch()
    until(lambda: set(keys) <= w.voted_after(since), 60) or breach("some keys do not attest", set(keys) - w.voted_after(since))
    w.wait_epochs(3)
    say(w.pool(NEW, "status", guardian=False, must=False).stdout)
    for v in w.overview()["validators"]:
        index, key = int(v["index"]), v["pubkey"]
        votes = [x for x in node.votes if x[0] == index]
        targets = [x[2] for x in votes] or [w.now()]
        span = max(first, min(targets)), max(targets) if key in stopped else w.now() - 1
        say("validator", index, "epochs", span, "missed", node.missed(index, *span), v["proposals"])
        v["slashed"] and breach("slashed", v)
        if key in stopped and os.path.exists(w.path(stopped[key])):
            h = json.load(open(w.path(stopped[key])))["data"][0]["signed_attestations"][0]
            any(x[1] > int(h["source_epoch"]) or x[2] > int(h["target_epoch"]) for x in votes) and breach("a vote lies over", h)
    node.conflicts() and breach("conflicting votes", node.conflicts()[0])
    order("exit", "--all", "--save", "exits.json", tries=1) or breach("some keys cannot exit")
    for n in NAMES:
        re.search(r"panic|fatal error", w.log(n)) and breach("panic", n)
        open(w.path(n + ".status"), "w").write(w.status(n))
    say(len(breaches), "breaches")
    return int(bool(breaches))


main(check)
