#!/usr/bin/env python3
"""The manual's upgrade, by `splitkey restart`, with a config.yaml that v0.3.0 takes and the new program refuses.
The restart must change nothing. --control: the file has no `---`."""
from lib import *


def check(w):
    def install(source):
        shutil.copy(source + "/splitkey", w.path("installed/next")), os.rename(w.path("installed/next"), w.path("installed/splitkey"))
    w.bin = V030
    alice = w.found(4)[0]
    os.mkdir(w.path("installed")), install(V030), alice.stop()
    open(w.path("alice/config.yaml"), "a").write("---\n" * (not CONTROL) + "log_level: info\n")
    alice.bin = w.path("installed")
    need(alice.start() and until(lambda: alice.get("/readyz")[0] == 200, 30), "v0.3.0 is not ready with that file")
    install(BIN)
    show(alice.cli("restart", "--wait", "20s"))
    print("/healthz:", (health := alice.get("/healthz")[0]), "\n" + alice.log()[-500:])
    return health != 200


script(check, slot=1)
