#!/usr/bin/env python3
"""P141: `doctor` fails if the next start would. data/ is a link to a disk that is not mounted. Control: it is mounted."""
from lib import *


def test():
    o = World().operator("alice")
    os.symlink(path("ssd", "data"), path("alice", "data"))
    os.makedirs(path("ssd", "data") if CONTROL else path("ssd"))
    doctor = show(o.cli("doctor", "--quick"), 3000)
    o.start()
    until(lambda: o.keeper.poll() is not None or o.status().get("running"), 60)
    failed = o.keeper.poll() is not None
    say("the next start", "fails: " + o.log().splitlines()[-1] if failed else "works")
    return doctor.returncode == 0 and failed


main(test)
