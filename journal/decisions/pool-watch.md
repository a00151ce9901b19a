# Watching a pool
