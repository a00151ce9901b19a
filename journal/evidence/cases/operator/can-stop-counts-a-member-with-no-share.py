#!/usr/bin/env python3
"""P140: `status --can-stop` exits 1 if a validator would stop. Two pools use the same four operators. Alice is restored from
before the second pool, and Bob stops when he is told that he may. Control: her backup has all shares.

--one-pool: the later validators are the first pool's, and Alice comes back with no execution node."""
from lib import *

ONE_POOL = "--one-pool" in sys.argv


def keys_in(file): return {"0x" + d["pubkey"] for d in json.loads(read(file))}


def test():
    w = World()
    alice, bob, _, _ = w.found(24)
    alice.cli("backup", "backup.vault", check=True)
    folder, batch = ("pool", 2) if ONE_POOL else ("second", 1)
    if not ONE_POOL:
        w.define(w.operators, "second", "reef", "33")
        for o in w.operators:
            o.cli("serve", "second/definition.json", check=True)
    w.create(2, folder, batch)
    later = keys_in(f"{folder}/deposits/{batch}/deposit_data.json")
    # Strangers take most proposals, which would each be a reason to wait. Any BLS key will do for one.
    strangers = set(re.findall(r'"(0x[0-9a-f]{96})"', read("pool/cluster.json"))) - keys_in("pool/deposits/1/deposit_data.json") - later
    run("devnet", "deposit", "--chain", w.url, *strangers, check=True)
    if CONTROL:
        alice.cli("backup", "backup.vault", check=True)
    alice.kill()
    shutil.rmtree(path("alice"))
    alice.cli("restore", "backup.vault", *["--execution", f"http://127.0.0.1:{free_port()}"] * ONE_POOL, check=True)
    alice.up()
    time.sleep(16)
    allowed = until(lambda: (r := bob.cli("status", "--can-stop", "--for", "8s")).returncode == 0 and r, 90, 1)
    if not allowed:
        return False
    show(allowed)
    say("Bob:", bob.concerns(), "Alice:", alice.concerns())
    bob.stop()
    time.sleep(6)

    def landed(): return sum(v["attestations"]["landed"] for v in get(w.url + "/lab/validators")["validators"] if v["pubkey"] in later)
    before = landed()
    time.sleep(16)
    say(f"without Bob, {landed() - before} of the later validators' 8 attestations land")
    return landed() == before


main(test)
