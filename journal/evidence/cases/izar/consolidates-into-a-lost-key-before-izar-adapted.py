#!/usr/bin/env python3
"""Two validators have registered leanXMSS keys. Two members go back to their disks from before the second key, which is then
lost. Shortly before Izar, the pool consolidates the sound validator into that one. --control: it does so just after Izar."""
from lib import *


def script(n):
    n.chain(75, "--withdrawal-epochs", 1)
    n.found(FOUR)
    sound, lost = n.create(2)
    compound = n.pool("request", "compound", "--all", must=True)
    if "Wrote" in compound.text:
        n.send(compound)
    n.pool("izar", "create", sound, "--leaves", 256, "--width", 1, *G, must=True)
    for name in FOUR[:2]:
        n.run("splitkey", "backup", name + ".backup", "--dir", name, must=True)
    n.pool("izar", "create", lost, "--leaves", 256, "--width", 1, *G, must=True)
    n.register()
    for name in FOUR[:2]:
        n.kill(name)
        shutil.rmtree(name)
        n.run("splitkey", "restore", name + ".backup", "--dir", name, must=True)
        n.start(name)
    need(n.epoch() < n.izar - 2, "too slow for the fork")
    n.await_epoch(n.izar - 3)
    need("HAVE LOST" in n.pool("izar", "check", "--read-only", show=True).text, "the key is not called lost")
    if CONTROL:
        n.await_epoch(n.izar + 1)
    r = n.pool("request", "consolidate", sound, "--into", lost, show=True)
    need(CONTROL or not r.returncode or n.epoch() < n.izar, "too slow for the fork")
    if r.returncode:
        need("lost" in r.text.lower(), "refused for another reason")
        return
    n.send(r)
    n.await_epoch(n.izar + 10)
    say([(a["status"], int(a["balance"]) // ETH) for a in map(n.account, range(2))])
    if not n.attests(10):
        return f"the sound validator has left, and {int(n.account(1)['balance']) // ETH} ETH lie under a key that can never sign"


main(script)
