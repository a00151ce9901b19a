# `pool serve` never reads the fork schedule again, so its API makes deposits after Izar

Kind: wrong answer, and an exit that cannot be undone, by plain use. At aa96a0e9.

**Promise.** P101: after the fork, `pool create` and `pool exit` refuse, since the chain only refunds a deposit for a BLS key.

**Trigger.** `pool serve --api-token-file` has run one job. Its beacon node is then stopped and upgraded, and names the date of Izar from then on. After the fork, a client orders a validator.

**Result.** The job is `done`, has paid gas and spent the delegation, and hands out a deposit of 32 ETH that makes no validator. `pool create` with the same node refuses at that moment. If the service is restarted after the node's upgrade (`--control`), the job fails as it should.

**With `--exit`** the node has at first named neither Heze nor Izar. After its upgrade the pool registers a target with one source. `pool exit` refuses to exit that target alone, as docs/post-quantum.md promises. The API's job sends the exit, and `pool izar check` then says that the fork would exit the source too. With `--exit --control` the job is refused. `CheckNoSourcesStay` checks nothing unless the client's schedule says Heze.

**Cause.** `openJobs` keeps one `beacon.Client` for the service's life. A client reads the forks only in `examine`: once, again after a request that got no answer, and each epoch under `Follow`, which only operators run. An idle API makes no request during the node's restart. By the code, `withMender` has such a client too, and so has the page behind a proxy that answers 502 meanwhile.
