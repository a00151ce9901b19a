"""unmigrated-restore, where the old disks know the new members, but most operators are dead."""
from lib import *
