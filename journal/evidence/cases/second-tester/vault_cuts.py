#!/usr/bin/env python3
"""An operator is killed whenever its vault is being saved, through creations, refreshes and a replacement. Its vault is then cut at sizes
that it has had, and each cut is restored. The last release, in $SPLITKEY_OLD_BIN, must read the same."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../fixes-backups")
from lib import *
import threading
OLD = os.path.abspath(os.environ["SPLITKEY_OLD_BIN"])
VAULT = "alice/keys.vault"

def held(net, folder, bin=BIN):
    doc = json.loads(net.cli(folder, "validators", "--json", must=True, bin=bin).stdout)
    return set(re.findall(r"0x[0-9a-f]{96}", json.dumps(doc)))

def rewrite(net):
    """Two changes of the password write the vault whole."""
    open("other", "w").write(os.urandom(18).hex())
    net.cli("alice", "password", "--new-password-file", "other", must=True)
    net.cli("alice", "password", "--password-file", "other", "--new-password-file", "password", must=True)

def script(net):
    ports = iter(range(29900, 30000))
    net.port = lambda: next(ports)
    net.chain(0)
    net.found(FOUR + ["erin"])
    samples, kills, busy = [], [], threading.Event()
    def copier():
        last, next_kill = None, 0
        while busy.is_set():
            now = os.stat(VAULT)
            if (now.st_size, now.st_mtime_ns) != last and last and time.time() > next_kill and random.random() < .7:
                net.kill("alice"); kills.append(1); net.start("alice"); next_kill = time.time() + 3
            if (now.st_size, now.st_mtime_ns) != last:
                last = now.st_size, now.st_mtime_ns
                if len(data := open(VAULT, "rb").read()) not in [len(s) for s in samples]: samples.append(data)
            time.sleep(.0005)
    def insist(*args):
        need(any(net.pool(*args, *G).returncode == 0 for _ in range(6)), " ".join(args))
        say(args, "vault", os.path.getsize(VAULT), "kills", len(kills))
    net.create(30)
    busy.set(); thread = threading.Thread(target=copier); thread.start()
    try:
        insist("refresh", "--all")
        net.pool("plan", "--validators", 60, must=True); insist("create")
        insist("refresh", "--all")
    finally:
        busy.clear(); thread.join()
    net.kill("alice")
    rewrite(net)
    whole, now = open(VAULT, "rb").read(), held(net, "alice")
    say(len(samples), "sizes;", len(kills), "kills;", len(now), "keys in", len(whole), "bytes")
    if held(net, "alice", OLD) != now: return "the last release reads other keys"
    def restored(data, bin):
        open("cut", "wb").write(data); shutil.rmtree("trial", ignore_errors=True)
        r = net.cli("trial", "restore", "cut", "--beacon", net.beacon, bin=bin)
        return held(net, "trial", bin) if r.returncode == 0 else r.text
    # A copy of a validator whose share has been refreshed since has no share. So cut a vault that has only grown, too.
    net.start("alice"); samples = []
    for count in 3, 40, 5:
        net.pool("plan", "--validators", count, must=True); insist("create"); samples.append((os.path.getsize(VAULT), held(net, "alice")))
    net.pool("plan", "--validators", 90, must=True); insist("create")
    net.kill("alice"); rewrite(net)
    whole = open(VAULT, "rb").read()
    for size, then in samples:
        for bin in BIN, OLD:
            got = restored(whole[:size], bin)
            say(size, "of", len(whole), "bytes had", len(then), "keys, and give", len(got) if isinstance(got, set) else got)
            if not isinstance(got, set) or then - got: return "a cut copy lacks shares"
    net.start("alice"); net.kill("bob")
    return None if net.attests() else "the pool does not attest with alice"
main(script)
