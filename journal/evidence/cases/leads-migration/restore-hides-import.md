Restored witnesses lose an import of v0.2.0, and the keys go to other members. The first ones return, and the pool migrates.
