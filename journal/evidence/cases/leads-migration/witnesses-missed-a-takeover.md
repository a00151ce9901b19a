"""Old witnesses that missed a takeover, on their current disks, answer restored members before the migration."""
from lib import *
