#!/usr/bin/env python3
"""Floods the peer ports of two of three running members, one kind at a time, and restarts the third meanwhile."""
from lib import *

FLOOD = r'''
import collections, os, random, socket, struct, sys, time
kind, ports, held, count = sys.argv[1], list(map(int, sys.argv[2:])), collections.deque(), 0
hellos = [socket.create_connection(("127.0.0.1", p)).recv(86) for p in ports]
udp, end = socket.socket(type=socket.SOCK_DGRAM), time.time() + 30
while time.time() < end:
    count += 1
    to = "127.0.0.1", ports[count % 2]
    try:
        if kind == "datagrams":
            udp.sendto(os.urandom(random.choice([0, 1, 8, 29, 40, 200, 1300, 9000])), to)
            continue
        s = socket.create_connection(to, 1, (f"127.9.{random.randrange(256)}.{random.randrange(1, 255)}", 0))
        s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        held.append(s)
        s.send({"idle": b"", "noise": os.urandom(3000), "false-knocks": hellos[2] + os.urandom(79) + b"\0"}[kind])
    except OSError:
        pass
    if len(held) > 900:
        held.popleft().close()
print(kind, count // 30, "a second")
'''


def check(w):
    w.ports = {n: [free_port()] * 2 for n in FIRST}
    w.found(NEW, FIRST)
    w.await_votes(keys := w.create(NEW, FIRST, 16))
    w.kill(["dave"])
    counts = lambda: [sum(v["attestations"][k] for v in w.overview()["validators"]) for k in ("landed", "owed")]
    for kind in "none", "idle", "noise", "false-knocks", "datagrams":
        before, logged = counts(), len(w.log("alice"))
        flood = w.spawn("/", "flood", sys.executable, "-c", "import time; time.sleep(30)" if kind == "none" else FLOOD, kind,
                        *(str(w.ports[n][0]) for n in FIRST[:3]))
        time.sleep(5)
        w.run(NEW, "splitkey", "restart", "--dir", "carol")
        w.pool(NEW, "exit", keys[0], "--save", kind + ".json", must=False)
        memory = re.search(r"VmRSS:\s*(\d+)", open(f"/proc/{w.worker('alice')}/status").read())[1]
        files = len(os.listdir(f"/proc/{w.worker('alice')}/fd"))
        flood.wait()
        say(kind, "landed, owed:", [a - b for a, b in zip(counts(), before)], memory, "KiB", files, "files", len(w.log("alice")) - logged, "bytes of log")
    say(w.log("flood"))
    return int(bool(w.slashed()))


main(check, slots=4)
