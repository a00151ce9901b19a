#!/usr/bin/env python3
"""A worker of v0.3.0, with its beacon node in a flag, is upgraded beside each fault. Each restart must be refused, and the last, with none, succeed."""
from lib import *


def check(w):
    def install(source):
        shutil.copy(source + "/splitkey", w.path("next")), os.rename(w.path("next"), w.path("splitkey"))
    def start():
        install(V030)
        alice.process = w.spawn("alice", w.path("splitkey"), "run", "--dir", "alice", "--beacon", w.node("alice"))
        need(until(lambda: alice.get("/readyz")[0] == 200, 30), "v0.3.0 is not ready"), time.sleep(2), install(BIN)
    alice = w.found(4)[0]
    alice.stop()
    alice.bin = w.root
    file, vault = w.path("alice/config.yaml"), w.path("alice/keys.vault")
    write = lambda **more: open(file, "w").write("".join(f"{k}: {v}\n" for k, v in (dict(listen=f"127.0.0.1:{alice.port}", status_listen=f"127.0.0.1:{alice.status_port}") | more).items()))
    write(), start()
    whole, taken, bad = open(vault, "rb").read(), f"127.0.0.1:{w.chain_port}", 0
    for fault in (lambda: write(deadline="40s"), lambda: write(listen=taken), lambda: write(status_listen=taken), lambda: write(execution=f"http://127.0.0.1:{w.port()}"),
                  lambda: os.chmod(vault, 0o644), lambda: os.truncate(vault, 300)):
        fault()
        refused = "nothing was changed" in show(alice.cli("restart", "--wait", "6s"))["err"]
        write(), os.chmod(vault, 0o600), open(vault, "wb").write(whole)
        if not refused:
            bad += 1
            alice.kill(), start()
    print("not refused:", bad)
    return show(alice.cli("restart"))["code"] + show(alice.cli("restart"))["code"] + bad


script(check, slot=1, bin=V030)
