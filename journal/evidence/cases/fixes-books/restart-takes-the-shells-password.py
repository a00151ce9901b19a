#!/usr/bin/env python3
"""An operator of v0.3.0, from SPLITKEY_OLD_BIN, runs with --password-file. The shell's SPLITKEY_PASSWORD_FILE names another folder's
password. The new program is installed, and `splitkey restart` must work. --control: the variable is unset. --old: v0.3.0 asks."""
from lib import *


def test(w):
    def install(source):
        os.makedirs(w.path("installed"), exist_ok=True)
        shutil.copy(source + "/splitkey", w.path("next"))
        os.rename(w.path("next"), w.path("installed/splitkey"))
    w.bin = OLD
    w.found()
    w.stop(w.operators["alice"])
    install(OLD)
    w.bin = w.path("installed")
    del w.env["SPLITKEY_PASSWORD_FILE"]
    if not CONTROL:
        w.write("other.password", os.urandom(18).hex())
        w.env["SPLITKEY_PASSWORD_FILE"] = w.path("other.password")
    w.start("again", "splitkey", "run", "--dir", "alice", "--password-file", w.path("password"))
    until("alice", lambda: "started" in w.read("again.log"))
    time.sleep(3)
    install(BIN)
    if "--old" in sys.argv:
        w.bin = OLD
    r = w.run("splitkey", "restart", "--dir", "alice", "--wait", "30s", check=False)
    return r.stderr if r.returncode else None


main(test)
