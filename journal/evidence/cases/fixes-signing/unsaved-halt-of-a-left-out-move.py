#!/usr/bin/env python3
"""Three holders of moved keys cannot write their vaults, while data/ works. Restored witnesses then migrate the pool
without that move. Needs root and `unshare`.

--control: their volumes have room.
"""
from lib import *

if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})


def own_volumes(w, name):
    """Puts the folder on a small volume, and leaves data/ on a large one."""
    folder, before = w.path(name), w.path(name + ".before")
    os.rename(folder, before)
    os.mkdir(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "none", folder], check=True)
    subprocess.run(["cp", "-a", before + "/.", folder], check=True)
    subprocess.run(["mount", "--bind", before + "/data", folder + "/data"], check=True)


def check(w):
    def upgrade(names):
        w.stop(names)
        each(lambda name: own_volumes(w, name), names)
        w.start(NEW, names)
    w.upgrade = upgrade
    keys = w.move_after_images()
    for name in SECOND[:3]:  # their pass then needs no peers that the migrated log lists
        w.run(NEW, "splitkey", "restart", "--dir", name)
    w.await_votes(keys)
    for name in [] if CONTROL else SECOND[:3]:
        subprocess.run(["dd", "if=/dev/zero", "of=" + w.path(name, "filler"), "bs=4k"], capture_output=True)
    w.migrate_from_images()
    w.wait_epochs(2)
    say(w.status("erin"), w.log("erin")[-1500:])
    return w.verdict(8)


main(check)
