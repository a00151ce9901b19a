#!/usr/bin/env python3
"""Erin begins `join`, presses Ctrl-C while `pool setup` waits for the others, and repeats it with a corrected label and
an execution node. Control: her first command has those flags too."""
from lib import *


def test():
    w = World()
    spawn("setup.log", "splitkey", "pool", "setup", "--dir", "pool", "--guardian", "pool.guardian", "--guardian-password-file",
          "guardian.password", "--yes", "--name", "tidewell", "--beacon", w.url, "--validators", "1",
          "--address", f"127.0.0.1:{free_port()}", "--withdrawal-address", "0x" + "11" * 20, "--fee-recipient", "0x" + "22" * 20)
    link = need(until(lambda: re.search(r"splitkey://\S+", read("setup.log")), 30), "no link")[0]
    ports = {name: free_port() for name in ("erin", "alice", "bob", "carol")}

    def join(name, *flags):
        return spawn(name + ".log", "splitkey", "join", link, "--no-run", "--dir", name, "--name", name, "--beacon", w.url,
                     "--address", f"127.0.0.1:{ports[name]}", *flags)
    right = "--label", "provider=acme", "--execution", w.url
    first = join("erin", *(right if CONTROL else ("--label", "provider=amce")))
    need(until(lambda: "Waiting for the pool" in read("erin.log"), 30), read("erin.log"))
    first.send_signal(signal.SIGINT)
    first.wait()
    again = join("erin", *right)
    time.sleep(3)
    for name in "alice", "bob", "carol":
        join(name)
    code = again.wait(90)
    say("the repeat exits", code, read("erin.log"), read("erin", "config.yaml"))
    has_label, has_node = "acme" in read("pool", "definition.json"), "execution" in read("erin", "config.yaml")
    say("the pool has the label:", has_label, "- config.yaml has the execution node:", has_node)
    return code == 0 and not (has_label and has_node)


main(test)
