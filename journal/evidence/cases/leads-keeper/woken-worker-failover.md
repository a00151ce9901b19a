# slash/hung-worker-failover, but the hung workers get SIGCONT in place of SIGKILL (K11)
