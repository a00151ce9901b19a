#!/usr/bin/env python3
"""Two members vote in an epoch's first slot, and come back from old disks 4 s into it, on machines whose clocks, and nodes' clocks,
are 6 s behind. They place their start in the epoch before. Later in the epoch their workers crash, and the keepers replace them.
From the next epoch on, a reorg has their nodes name the source before last. It needs root, nft and gcc, and runs in a network
namespace of its own.

--control: no crash. The peers' clocks then raise the lowest source.
"""
from lib import *
from clocks import Machine

own_network()
RESTORED, LAG = FIRST[:2], 6


def check(w):
    theirs, daves = (Machine(w.root, name, w.address, w.genesis, w.slot, w.slots) for name in ("theirs", "daves"))
    w.groups = {"dave": GROUP}
    w.found(NEW, FIRST)
    w.create(NEW, FIRST, 8)
    w.stop(["dave"])
    w.start(NEW, ["dave"], "--beacon", daves.url)
    need(lambda: w.voted_after(0), "a key attests", 400)
    for name in RESTORED:
        w.copy(name, name + ".image")
        shutil.rmtree(w.path(name + ".image", "run"))
    epoch = w.epoch() + 2
    began = w.start_of(epoch)
    sleep_to(began - 2)
    vote = f"{w.url}/eth/v1/validator/attestation_data?slot={epoch * w.slots - 1}&committee_index=0"
    older = json.load(urllib.request.urlopen(vote))["data"]["source"]
    cut_off()  # dave, who so has no vote in this epoch
    sleep_to(began + 2.5)
    w.kill(RESTORED)
    for name in RESTORED:
        os.rename(w.path(name), w.path(name + ".lost"))
        os.rename(w.path(name + ".image"), w.path(name))
    theirs.set(LAG)
    seen, plain = len(w.log("alice")), dict(w.env)
    w.env |= theirs.env
    sleep_to(began + 4)
    w.start(NEW, RESTORED, "--beacon", theirs.url)
    w.env = plain
    sleep_to(began + w.slot)  # or dave would learn the first slot's decision, and sign it too
    reconnect()
    sleep_to(began + LAG + 8)
    if not CONTROL:
        each(lambda n: os.kill(w.worker(n), signal.SIGKILL), RESTORED)
    sleep_to(w.start_of(epoch + 1) - 2)
    say(len(need(lambda: w.voted_in(epoch), "there are votes", 1)), "votes were made in epoch", epoch)
    theirs.source = daves.source = older
    sleep_to(w.start_of(epoch + 2))
    for line in re.findall(r'msg="(.*(?:started in slot|is proven|after a restart).*?)"', w.log("alice")[seen:]):
        say("alice:", line)
    say(len(w.voted_in(epoch + 1)), "votes were made in the next epoch, with source", older["epoch"])
    return w.verdict(0)


main(check, slot=12, slots=2)
