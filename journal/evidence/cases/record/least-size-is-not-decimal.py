#!/usr/bin/env python3
"""P174: `pool delegate --least-size` takes 0x7, and reads 010 as eight. --control: the same numbers in plain decimal."""
from lib import *


def check(w):
    w.found(4)
    wrong = False
    for text, size in (("10", 10), ("7", 7)) if CONTROL else (("010", 10), ("0x7", None)):
        result = show(w.pool("delegate", "--validators", 5, "--least-size", text, guardian=True))
        got = result["doc"].get("least_size")
        print(f"--least-size {text} gives {got}; the manual says {size or 'that it is refused'}")
        wrong |= got != size
    return wrong


script(check, slot=1)
