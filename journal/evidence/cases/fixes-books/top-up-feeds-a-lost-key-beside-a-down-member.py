#!/usr/bin/env python3
"""A target's leanXMSS key is lost, since two members are restored from backups that lack it. One of those two is then down, and the
pool tops the target up. That must be refused. --control: all four run."""
from izarlib import *


def script(n):
    n.chain(60)
    n.found(FOUR)
    [key] = n.create(1, "--compounding")
    for name in FOUR[:2]:
        n.run("splitkey", "backup", name + ".backup", "--dir", name, must=True)
    n.make_keys()
    n.register()
    for name in FOUR[:2]:
        n.kill(name)
        shutil.rmtree(name)
        n.run("splitkey", "restore", name + ".backup", "--dir", name, must=True)
        n.start(name)
    n.await_epoch(n.epoch() + 4)
    need("HAVE LOST" in n.pool("izar", "check", "--read-only", show=True).text, "the key is not called lost")
    if not CONTROL:
        n.kill("alice")
        n.pool("izar", "check", "--read-only", "--timeout", "3s", show=True)
    r = n.pool("top-up", key, "--amount", 100, "--timeout", "3s", *G, show=True)
    if r.returncode:
        need("leanXMSS" in r.text or "too few" in r.text, "refused for another reason")
        return
    n.run("devnet", "deposit", "--chain", n.address, *glob.glob("tidewell/top-ups/**/*.json", recursive=True), must=True)
    if not CONTROL:
        n.start("alice")
    n.await_epoch(n.izar + 4)
    if not n.attests(6):
        return f"after the fork, {int(n.account(0)['balance']) // ETH} ETH lie under a key that cannot sign"


main(script)
