#!/usr/bin/env python3
"""wide.py on v0.3.1 ($SPLITKEY_V031_BIN). The operators upgrade one by one, and the pool halfway, in the middle of its orders and jobs."""
from wide import *
import drive, functools


class Upgrade(Wide):
    def __init__(self, o):
        drive.World = functools.partial(World, bin=V031)
        super().__init__(o)
        names = list(self.w.operators)
        self.left = names[:len(names) // 2] + ["server"] + names[len(names) // 2:]

    def upgrade(self, rng):
        while self.left:  # also past the end, since an import waits for all but f of its members
            self.ending.wait(40 * self.o.minutes / (self.o.operators + 2)), self.upgrade_one(self.left.pop(0))
        self.ending.wait()

    def upgrade_one(self, name):
        w = self.w
        with self.turns[name]:
            began = w.note("fault begins", fault="upgrade", who=[name])["t"]
            if name == "server":
                w.bin = BIN
                send(w.server, signal.SIGKILL)
                w.note("pool upgraded"), until(lambda: w.start_server(*self.serve_flags), 120, 3)
            else:
                (o := w.operators[name]).stop()
                o.bin = BIN
                o.cli("doctor", "--quick", probe="doctor"), o.start(), self.back_up(o)
            w.note("fault", fault="upgrade", who=[name], began=began, detail=None)

    def run(self):
        self.loop("upgrade", self.upgrade, 0)
        super().run()


if __name__ == "__main__":
    main(Upgrade)
