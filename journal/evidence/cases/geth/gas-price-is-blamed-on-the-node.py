#!/usr/bin/env python3
"""The base fee passes --max-gas-price while a command waits for a block. The command says that its healthy node fails
or is behind, and does not name the price. In the control the base fee stays low. Needs geth in $REAL_NODES."""
from lib import *


def test(w):
    w.found(run=False, epoch=16)
    g = Geth(w)
    g.deploy()
    c = w.pool("bar", "dave", *GUARDIAN, "--max-gas-price", 2) if CONTROL else g.outbid("bar", "dave", *GUARDIAN)
    w.blocks(40)
    say(c.err)
    return "fails or is behind" in c.err and "gas price" not in c.err


main(test)
