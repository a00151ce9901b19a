#!/usr/bin/env python3
"""mine.py on the mock chain, whose ledger reorgs, holds transactions back and stalls its finality."""
from mine import *

drive.World = functools.partial(World, reorgs=True)
ORDERS.update(import_=6, stop=6, free=2, hot_key=1.5, revoke=1.5, delay=2.5, outside=0.3, slash=0.2, typing=0.05)


class Reorgs(Mine):
    def shake(self, rng):
        w, began = self.w, time.time()
        how = rng.choice(["again", "drop", "drop", "hold", "stall"])
        if how == "stall":
            w.ledger(stall=True), self.ending.wait(rng.uniform(4, 12))
        answer = w.ledger(reorg=rng.choice([1, 1, 2, 3, 100]), drop=how != "again" and rng.random() < 0.8, hold=how == "hold")
        if how == "hold":
            self.ending.wait(rng.uniform(2, 14))
        w.ledger(hold=False, stall=False)
        w.note("fault", fault="no_finality" if how == "stall" else "branch", who=["pool"], began=began, detail=f"{how} {answer['replaced']}")

    def run(self):
        self.loop("reorgs", self.shake, 9)
        super().run()


if __name__ == "__main__":
    main(Reorgs)
