#!/usr/bin/env python3
"""A running operator's copy of the pool's definition is cut short on disk. The next backup replaces a sound one.
It must refuse or warn, or else still restore. --control leaves the file whole."""
from lib import *


def test(w):
    w.found()
    w.create(1)
    w.run("splitkey", "backup", "backup.vault", "--dir", "dave")
    if not CONTROL:
        os.truncate(w.path("dave/pools/tidewell.json"), 1000)
    backup = w.run("splitkey", "backup", "backup.vault", "--dir", "dave", check=False)
    say("backup: exit", backup.returncode, backup.stdout, backup.stderr)
    restore = w.run("splitkey", "restore", "backup.vault", "--dir", "new", check=False)
    say("restore: exit", restore.returncode, restore.stdout, restore.stderr, os.listdir(w.path("new")))
    if restore.returncode and not backup.returncode and "damaged" not in backup.stdout + backup.stderr:
        return "the sound backup was replaced by one whose restore fails"


main(test)
