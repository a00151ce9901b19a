#!/usr/bin/env python3
"""P106: `status --slot`, `status --validator` and `run --pool-log-mib` refuse a bad number with 1 and `failed`. --control: a bad value for flags that are read at once."""
from lib import *


def check(w):
    alice, *_ = w.found(4)
    lines = [["status", "--for=0x10"], ["record", "--capacity=0x10"]] if CONTROL else [["status", "--slot=0x10"], ["status", "--validator=0x10"], ["run", "--pool-log-mib=0x10"]]
    results = [show(alice.cli(*line, limit=20)) for line in lines]
    print([(c["code"], c["error"]) for c in results])
    return any(c["code"] != 64 for c in results)


script(check)
