"""The migration halts keys whose members are away. They return beside an execution node that is stuck before it, and vouch truthfully. In the control it is not stuck."""
from lib import *
def check(w):
    w.found(OLD, FIRST)
    w.admit(OLD, SECOND)
    keys = w.create(OLD, SECOND, 2)
    w.await_votes(keys)
    w.upgrade(SECOND + FIRST)
    w.await_votes(keys)
    w.stop(SECOND)
    node = Node(w)
    if not CONTROL:
        node.final_at = node.head_at = hex(w.height())
    w.migrate(*(word for key in keys for word in ("--accept", key)))
    since = w.epoch()
    w.start(NEW, SECOND, "--execution", node.url)
    w.wait_epochs(2)
    def vouch(name): say(last_line(w.run(NEW, "splitkey", "vouch", "--dir", name, "--despite-switch", stdin="my disk is current\n", must=False)))
    each(vouch, SECOND)
    w.wait_epochs(4)
    say(f"{len(w.voted_after(since))} of {len(keys)} halted keys have voted")
    return int(bool(w.voted_after(since)))
main(check)
