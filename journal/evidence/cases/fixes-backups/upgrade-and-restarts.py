"""Upgrades from v0.3.0, or with --v2 from v0.2.0, and then restarts, crashes and pauses workers. Prints the missed slots."""
from oldlib import *
def replace(own):
    for program in os.listdir(NEW):
        shutil.copy(os.path.join(NEW, program), own + "/next"); os.rename(own + "/next", os.path.join(own, program))
def mark(w, what): say("EVENT", what, "epoch", w.epoch(), re.findall(r"slot +(\d+)", w.log("chain"))[-1:])
def knocks(w):
    for what, names in ("restart", FIRST[:3]), ("crash", FIRST[:3]), ("pause", FIRST[:3]), ("restart", FIRST[:1]), ("pause", FIRST[1:2]), ("crash", FIRST[:3]):
        time.sleep(random.random() * w.slot * w.slots); mark(w, f"{what} {names}")
        pids = [w.worker(n) for n in names]
        if what == "restart": each(lambda n: w.run(NEW, "splitkey", "restart", "--dir", n), names)
        if what == "crash": [os.kill(p, 9) for p in pids]
        if what == "pause":
            [os.kill(p, signal.SIGSTOP) for p in pids]; time.sleep(4); [os.kill(p, signal.SIGCONT) for p in pids]
        mark(w, "done"); w.wait_epochs(2)
def check(w):
    if "--v2" in sys.argv:
        w.found(OLD, FIRST); keys = w.create(OLD, FIRST, 16)
        w.pool(NEW, "payer", guardian=False); w.pool(NEW, "deploy", guardian=False)
        w.await_votes(keys); first = w.epoch() + 1
        for n in FIRST:
            mark(w, "upgrade " + n); w.upgrade([n]); w.wait_epochs(2)
        mark(w, "dave stops"); w.stop(["dave"]); knocks(w)
        mark(w, "migrate"); w.insist(NEW, "migrate", "--gone", "dave"); w.wait_epochs(2)
    else:
        w.found(PREVIOUS, FIRST); w.stop(FIRST)
        for n in FIRST:
            shutil.copytree(PREVIOUS, w.path(n + ".bin")); w.start(w.path(n + ".bin"), [n])
        keys = w.create(PREVIOUS, FIRST, 16); w.await_votes(keys); first = w.epoch() + 1
        for n in FIRST[:2]:
            mark(w, "upgrade " + n); replace(w.path(n + ".bin")); w.run(NEW, "splitkey", "restart", "--dir", n); w.wait_epochs(2)
        mark(w, "dave stops"); w.stop(["dave"]); knocks(w)
    missed(w, first, w.epoch()); return 0
main(check, slot=2, slots=4)
