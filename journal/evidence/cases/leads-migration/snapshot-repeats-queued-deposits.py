"""The pool's disk goes back to a snapshot from during `pool create`, while the validators wait in the queue. `pool resume` and `pool create` follow."""
from lib import *
if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--inside"])
def check(w):
    def sh(command): subprocess.run(command, shell=True, check=True, cwd=w.root)
    def fresh(): return glob.glob(w.path("disk", "pool", "deposits", "*", "deposit_data.json"))
    def keys_in(files): return {d["pubkey"] for f in files for d in json.load(open(f))}
    w.found(NEW, FIRST)
    sh("truncate -s 64M disk.img && mkfs.ext4 -q disk.img && mkdir disk && mount -o loop disk.img disk && cp -a pool pool-guardian.vault disk")
    try:
        w.pool(NEW, "plan", "--validators", "3", dir="disk/pool", guardian=False)
        p = w.spawn(NEW, "create", "splitkey", "pool", "create", "--dir", "disk/pool", *w.guardian("disk/pool"))
        need(lambda: os.path.exists(w.path("disk", "pool", "dealt-here.json")), "the keys are dealt")
        time.sleep(w.slot)
        sh("fsfreeze -f disk; cp disk.img snapshot.img; fsfreeze -u disk")
        if fresh() or p.wait(120):
            raise SetUp(w.log("create"))
        funded = keys_in(fresh())
        w.deposit(*fresh())
        sh("umount disk && mount -o loop snapshot.img disk")
        again = set()
        for command in "resume", "create":
            say(w.pool(NEW, command, dir="disk/pool", must=False).stdout)
            again |= funded & keys_in(fresh())
        say(f"{len(again)} of {len(funded)} sent deposits are fresh again")
        return int(bool(again))
    finally:
        sh("umount -l disk")
main(check, queue=500)
