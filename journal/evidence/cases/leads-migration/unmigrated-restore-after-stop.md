"""v0.2.0 stops a key (and a takeover drops that). Before the migration, three members come back from old disks."""
from lib import *
