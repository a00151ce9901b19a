#!/usr/bin/env python3
"""Two members vote in an epoch's first slot, and come back from old disks on machines whose clocks, and nodes' clocks, are 2.8 s behind.
They place their start in the epoch before. The peers' clocks rightly keep them from planning this epoch. 
Later the two workers crash, and their keepers replace them. A reorg has moved the epoch's duties.
It needs root, nft and gcc, and runs in a network namespace of its own.

--control: no crash.   --right-clocks: another control, with the crash and with right clocks.   --stall: a pause of 5 s for the crash.
"""
from lib import *
from clocks import Machine

own_network()
RESTORED, LAG = FIRST[:2], 2.8


def check(w):
    theirs, daves = (Machine(w.root, name, w.address, w.genesis, w.slot, w.slots) for name in ("theirs", "daves"))
    w.groups = {"dave": GROUP}
    w.found(NEW, FIRST)
    keys = w.create(NEW, FIRST, 16)
    w.stop(["dave"])
    w.start(NEW, ["dave"], "--beacon", daves.url)
    need(lambda: w.voted_after(0), "a key attests", 400)
    for name in RESTORED:
        w.copy(name, name + ".image")
        shutil.rmtree(w.path(name + ".image", "run"))
    epoch = w.epoch() + 2
    daves.reshuffled = theirs.reshuffled = epoch
    began = w.start_of(epoch)
    sleep_to(began - 1)
    cut_off()
    sleep_to(began + 1.0)
    w.kill(RESTORED)
    for name in RESTORED:
        os.rename(w.path(name), w.path(name + ".lost"))
        os.rename(w.path(name + ".image"), w.path(name))
    if "--right-clocks" not in sys.argv:
        theirs.set(LAG)
    seen, plain = {n: len(w.log(n)) for n in RESTORED}, dict(w.env)
    w.env |= theirs.env
    sleep_to(began + 1.3)
    say(f"the old disks start {time.time() - began:.1f} s into epoch {epoch}, which began with slot {epoch * w.slots}")
    w.start(NEW, RESTORED, "--beacon", theirs.url)
    w.env = plain
    reconnect()
    sleep_to(began + w.slot + LAG + 0.5)
    if "--stall" in sys.argv:
        workers = [w.worker(n) for n in RESTORED]
        each(lambda pid: (os.kill(pid, signal.SIGSTOP), time.sleep(5), os.kill(pid, signal.SIGCONT)), workers)
    elif not CONTROL:
        each(lambda n: os.kill(w.worker(n), signal.SIGKILL), RESTORED)
    sleep_to(w.start_of(epoch + 1) + 2)
    for line in re.findall(r'msg="(.*(?:started in slot|is proven|after a restart).*?)"', w.log("alice")[seen["alice"]:]):
        say("alice:", line)
    say(len({v for v in theirs.votes + daves.votes if v[1] == (epoch + 1) * w.slots - 1}), "votes were made in the epoch's last slot")
    return w.verdict(0)


main(check, slot=6, slots=4)
