#!/usr/bin/env python3
"""P141: `doctor` fails if the next start would. Beside a running operator, `listen` is changed to a port that is in use.
Control: the new port is free."""
from lib import *


def test():
    w = World()
    o = w.operator("alice")
    o.up()
    o.set("listen", f"127.0.0.1:{free_port() if CONTROL else w.port}")
    time.sleep(4)
    doctor = show(o.cli("doctor", "--quick"), 3000)
    o.stop()
    o.start()
    until(lambda: o.keeper.poll() is not None or o.status().get("running"), 60)
    failed = o.keeper.poll() is not None
    say("the next start", "fails: " + o.log().splitlines()[-1] if failed else "works")
    return doctor.returncode == 0 and failed


main(test)
