"""old-program-after-migration, where v0.3.0 has migrated the pool, and this build has run `pool migrate` again."""
from lib import *
