"""`pool stop` in a second pool exports a history for a key that an unclaimed import of v0.2.0 still signs."""
from lib import *
