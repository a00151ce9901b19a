# A fallback that was not upgraded hides a fork from the pool, although the first node is healthy and upgraded

Kind: wrong answer, and a stop that cannot be undone. At fc6e0319. No fix brought it. 1f287a2b leaves it open for jobs, and commands have it too.

**Promise.** P101: after Izar `pool create` refuses, and `pool stop` refuses a target from its registration on. docs/operator.md#forks asks only that the *first* node be upgraded.

**Trigger.** The first beacon node is upgraded, and takes 100 ms for each request. The fallback is near, was not upgraded, and is stuck since the fork.

**Result.**
- After Izar, an API job is `done` and `pool create` exits 0, each with a 32 ETH BLS deposit.
- With `--stop`, under Heze, `pool stop` stops a registered target and exits 0. `pool izar check` then says that it is left with "A KEY THAT NOBODY SIGNS WITH", and that its source would be consolidated into it.

With no fallback (`--control`), all three are refused.

**Cause.** `Client.Chain` is a hedged `ask` with no patience. Admitting a node takes three requests in a row, here 300 ms, which is over even Ethereum's hedge of 250 ms. The fallback is admitted first, the first node's requests are cancelled, and `chooseForks` sees only the fallback. Since 1f287a2b each job begins with no node admitted, as a command does. `checkTakesDeposits` and `checkIzarKeysAllowStop` go by that schedule, and look at no head. By reading, so does `izarKeysCount`, for moves.

`pool exit` of a target, and its job, were rightly refused in the same set-up. They look the validators up first.
