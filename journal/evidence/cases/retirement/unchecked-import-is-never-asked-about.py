#!/usr/bin/env python3
"""The images are from between an import and its doppelganger check, and the keys are stopped before they are active. Their next
client has yet to start. The guardian gives --stopped only if asked. Exits 1 if the pool signs with the keys.

--voted: the keys have voted since the images. --control: the guardian names them unasked.
"""
from lib import *


def check(w):
    keys = stop_after_images(w, before_the_check=True, votes="--voted" in sys.argv)
    w.start(NEW, FIRST, ACCEPT)
    if CONTROL or "--stopped" in order(w, NEW, "migrate").stdout:
        order(w, NEW, "migrate", *(f"--stopped={key}" for key in keys))
    if "--voted" not in sys.argv:
        w.deposit(*keys)
    return int(attest(w, keys, 14) > 0)


main(check)
