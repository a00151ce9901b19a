#!/usr/bin/env python3
"""An operator with two pools and pool_log_mib: 1 reads a log of over 1 MiB. Its copy must stay within that. --control: a shorter log."""
from lib import *


def check(w):
    alice = w.found(4)[0]
    must(w.pool("init", "--name", "other", "--beacon", w.node("pool"), "--withdrawal-address", WITHDRAWAL, "--fee-recipient", FEES,
                *(n + "/record.json" for n in w.operators), "--guardian", "other.vault", "--guardian-password-file", "guardian.password", dir="other"))
    must(alice.cli("serve", "other/definition.json"))
    open(w.path("alice/config.yaml"), "a").write("pool_log_mib: 1\n"), must(alice.cli("restart"))
    keys = w.create(48)
    for turn in range(2 if CONTROL else 6):
        urls = lambda i: ",".join(f"http://127.0.0.1:{9 + j}#auth={turn}-{i}{'a' * 200}" for j in range(16))
        open(w.path("s.csv"), "w").write("pubkey,builders\n" + "".join(f'{k},"{urls(i)}"\n' for i, k in enumerate(keys)))
        must(w.pool("settings", "apply", "s.csv", "--yes", guardian=True))
    time.sleep(3)
    print("The copy has", size := max(map(os.path.getsize, glob.glob(w.path("alice/pools/*.records")))), "bytes")
    return size > 1 << 20


script(check, slot=1)
