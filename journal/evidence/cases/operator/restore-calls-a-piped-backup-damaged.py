#!/usr/bin/env python3
"""P147: a sound backup is restored through a pipe, as from `<(gpg -d …)` or `ssh … cat`. Control: from its file."""
from lib import *


def test():
    World().operator("alice").cli("backup", "backup.vault", check=True)
    r = show(run("bash", "-c", "splitkey restore --dir restored " + ("backup.vault" if CONTROL else "<(cat backup.vault)")))
    return "does not begin as a vault does" in r.stderr


main(test)
