#!/usr/bin/env python3
"""Under Izar: restarts in turn, a refresh and a move, or with --faults drawn faults. Prints the blocks, and checks each leaf's uses."""
from lib import *


def script(n):
    n.cross(FOUR, leaves=2048, after=44, wait=False) if "--faults" in sys.argv else n.cross(FOUR + ["erin"], leaves=2048, after=44, wait=False)
    members = [name for name in n.procs if tables(name)]
    for name in members:
        n.cli(name, "backup", name + ".backup", must=True)
    n.await_epoch(n.izar + 2)
    first = n.epoch()
    if "--faults" in sys.argv:
        for _ in range(20):
            name, fault = random.choice(members), random.choice(["restart", "restore", "kill", "pause"])
            say(n.epoch(), name, fault)
            if fault == "restart":
                n.cli(name, "restart")
            elif fault == "restore":
                n.kill(name), shutil.rmtree(name + "/data"), n.start(name)
            elif fault == "kill":
                n.kill(name), n.start(name)
            else:
                os.killpg(n.procs[name].pid, signal.SIGSTOP), time.sleep(1.5), os.killpg(n.procs[name].pid, signal.SIGCONT)
            time.sleep(random.uniform(5, 10))
    else:
        for name in members:
            say(n.epoch(), name, n.cli(name, "restart").text.strip())
            within(40, lambda: not {"izar_leaves_awaited", "uncleared"} & set(n.concerns(name)), 0.3)
        say(n.epoch()), n.pool("refresh", "--all", *G, show=True), say(n.epoch())
        n.await_epoch(n.epoch() + 4)
        to = [name for name in FOUR + ["erin"] if name != members[0]]
        say(n.epoch()), n.pool("move", n.keys[0], "--to", ",".join(to), *G, show=True)
        for _ in range(10):
            say(round(n.slot(), 1), {name: n.concerns(name) for name in to}), time.sleep(1.5)
    say(n.picture(first, n.epoch()))
    if twice := leaves_used_twice():
        return f"leaves with two uses: {twice}"


main(script)
