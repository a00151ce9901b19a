#!/usr/bin/env python3
"""Members back up as soon as the status asks, during `pool create`. After a refresh, two go back to those backups.
The others' next backups must keep their old shares, which make the key's last threshold. --control: the first backups follow the creation."""
from lib import *


def check(w):
    alice, bob, carol, dave = members = w.found(4)
    back_up = lambda o: o.cli("backup", o.name + ".backup")

    def restore(o, file):
        o.kill(), shutil.rmtree(w.path(o.name)), must(o.cli("restore", file)), need(o.start(), "no start")
    with ThreadPoolExecutor() as pool:
        creation = pool.submit(w.create, 1)
        need(until(lambda: all(o.get("/v1/status")[1]["needs_backup"] for o in members), 120), "no member asked for a backup")
        if CONTROL:
            creation.result()
        each(lambda o: must(back_up(o)), members)
        need(CONTROL or not creation.done(), "the backups came too late")
        keys = creation.result()
    need(w.attest(keys, 120), "no votes")
    print("The status asks for another backup:", [o.get("/v1/status")[1]["needs_backup"] for o in members])
    must(w.pool("refresh", "--all", guardian=True))
    need(until(lambda: all("erased the shares" in o.log() for o in members), 120), "nothing was erased")
    each(lambda o: restore(o, o.name + ".backup"), (bob, carol)), time.sleep(8)
    old = open(w.path("alice.backup"), "rb").read()
    show(back_up(alice)), show(back_up(dave))
    kept = [f for f in glob.glob(w.path("alice.backup*")) if open(f, "rb").read() == old]
    print("Files that still have alice's old share:", [os.path.basename(f) for f in kept])
    restore(alice, (kept + ["alice.backup"])[0]), time.sleep(8), show(w.pool("resume", "--timeout", "4s", guardian=True))
    print("The key attests again" if w.attest(keys, 40) else "THE KEY IS LOST")
    return not kept


script(check, slot=1, slots_per_epoch=6)
