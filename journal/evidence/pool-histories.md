# Drawn histories of the pool
