"""Once a migrated pool's founders are gone, a new operator takes a seat."""
from lib import *
