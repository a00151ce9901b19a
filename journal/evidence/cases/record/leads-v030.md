# Leads

## Seen once, with no script
- Auto-replace logged no replacement within 35 s of a member's death, with `--after 5s`, in the set-up of one run of `second-death-skips-the-pause`. Four pools shared three cores, and the logs were not kept. In 13 more tries the new generation showed within 20 s. Not explained.
- After a pause of 5 s, the misses of several slots share one log line, which names only the last slot (`Driver.settle`; seed 32).
- An API job whose DKG catches a cheat says to "run the command again with the guardian". Its repeats fail alike, although other operators fit (seed 34).
- `pool resume --guardian` after a failed `pool move --to` says "Finished 1 validator", with the old members in one run and an unnamed one in another. It is the cause of `keylife/refresh-changes-the-members`.
- `pool plan --size 5` and `pool policy --block-delay 1501ms` exit 1, and not 64. See `clients/refused-flags-exit-one`.

## Only read
- `pool izar plan` and `pool request consolidate` may choose a thief's self-funded validator as the target: `Pool.staking` does not ask who ordered a key.
- A thief whose copy shares the pool's PostgreSQL store should leave notes there that pass `mayFund`.
- `pool apply` of a new hot key ends with `ResumeOrdered`, and so should confirm a ripe mandate and deal open moves, which `pool hot-key` does not.
- `pool apply` of a mandate that waits for the delay does not say that it waits.
- Any change by `pool rule` forgets the last leaver, and so ends the pause.
- `pool settings list` shows a scheduled fee recipient with no epoch, as if it held.
- A shorter delay that waits outlasts a later, longer one, and then undoes it.
- `pool request exit --all` passes over validators whose deposits are still in the queue.
- Once a key is stopped or freed, the status forgets a silent former member that never confirmed its erasure (`Key.Departed`).

## Tried, and held
- Beside a member that lied in duties and DKGs, and at times ran twice: nothing slashable, late or invalid, and no honest member called a liar.
- A repeated `pool create` gives a proved cheat's open seats to others.
- Drafts for imports, moves, resizes, exits, top-ups and policies: an unsigned or stale one is refused, and a second `pool apply` pays nothing.
- `create`, `import`, `replace` and `refresh` through another wallet.
- A signed revocation outlasts later mandates, and a renewal of the same delegation.
- Two pools on three shared operators, with two others of one id and name.
- The upgrade from v0.2.0 lost no vote of four validators.
- A crossing to Izar with a killed command and a killed member, then four kinds of lie, a replacement and a lost table.

## No time for
- The promises that verdicts.md lists as not checked.
- These faults behind known bugs: reorgs, a lagging back end, pruned nodes, a chain that does not justify, slow links, and a restored pool folder.
- Two liars in a committee of seven, a flood, a guardian of several keys, and a change of guardian under load.
- Random faults under Gloas or Izar, or during a migration. The tours are fixed sequences.
