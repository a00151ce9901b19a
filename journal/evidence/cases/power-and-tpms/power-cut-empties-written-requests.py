"""The pool's folder is on ext4 with default options. `pool request` says that it has written its files, and the power then fails.
The files must be there afterwards. --control: the disk is synced before the cut."""
from lib import *


def check(w):
    disk = Disk(w, "pool")
    w.found(4)
    keys = w.create(2, "--compounding")
    w.pool("top-up", "--all", "--amount", 8, guardian=True).must()
    w.deposit(json.load(open(glob.glob(w.path("pool/top-ups/*/deposit_data.json"))[0])))
    time.sleep(4)
    lost = False
    for command in ("withdraw", "--all", "--amount", 1), ("exit", keys[0]):
        first = w.pool("request", *command, "--json").must().json()
        sizes = lambda: {os.path.basename(f)[:17]: os.path.getsize(f) for f in glob.glob(w.path(os.path.dirname(first["file"]), "*"))}
        before = sizes()
        if CONTROL:
            w.run("sync", "-f", "pool").must()
        disk.fail(), disk.remount()
        after = sizes()
        again = w.pool("request", *command, "--json").must().json()
        say(command[0], "wrote", before, "and after the cut there is", after, "; novelty:", first["novelty"], "then", again["novelty"])
        lost |= before != after or again["new"]
    return lost


script(check, slot=1, slots_per_epoch=2)
