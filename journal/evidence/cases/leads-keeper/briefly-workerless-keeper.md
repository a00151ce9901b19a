# workerless-keeper-proves-stale-disk, without the wait of 65 s (K11)
