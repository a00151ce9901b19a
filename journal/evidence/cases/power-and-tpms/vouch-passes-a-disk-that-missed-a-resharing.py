"""Three members go back to disk images from before a refresh of one key. Dave, whose disk is current, runs as they start, and then dies.
Their nodes name the source of the images' time, as on a fallen chain. Each tries `splitkey vouch`, which must be refused.
--control: dave dies before they start, so that nobody hands them the refresh's certificate."""
from lib import *


def check(w):
    ops = w.found(4, prepare=w.give_node)
    *restored, dave = ops
    keys = w.create(4)
    for o in restored:
        os.killpg(o.process.pid, signal.SIGSTOP)
        w.run("cp", "-a", o.name, o.name + ".image").must()
        os.killpg(o.process.pid, signal.SIGCONT)
    old_source = w.nodes[0].named
    w.pool("refresh", keys[0], guardian=True).must()
    need(until(lambda: all("erased the shares" in o.log() for o in ops), 60), "the refresh has not ended")
    need(w.attest(keys, 30), "they do not attest")
    each(Operator.kill, ops if CONTROL else restored)
    for o, node in zip(restored, w.nodes):
        shutil.rmtree(o.path())
        os.rename(o.path() + ".image", o.path())
        node.source, node.passes_votes = old_source, True
    w.await_epoch(w.epoch() + 2)
    each(Operator.start, restored)
    time.sleep(4)
    dave.kill()
    w.voted(w.epoch() + 1)
    need(not w.slashable(), "there is a conflict before any vouch")
    say({o.name: o.concerns() for o in restored})
    accepted = [o.name for o in restored if o.vouch().show(1).code == 0]
    w.voted(w.epoch() + 1), w.voted(w.epoch())
    conflicts = w.slashable()
    say("accepted by", accepted, "; validators with a surround vote:", len({a[0] for a, _ in conflicts}), conflicts[:1])
    say("the chain shows", [v.get("status") for v in w.on_chain(keys)], [v.get("slashed") for v in w.on_chain(keys)])
    return accepted


script(check, slot=1, slots_per_epoch=4)
