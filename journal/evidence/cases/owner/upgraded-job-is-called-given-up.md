# After `pool replace`, a job from v0.3.0 fails as given up by the owner

Kind: wrong answer
Takes: the service is stopped for the upgrade with a job ordered and undealt, and the owner replaces a dead member before the new service starts
Breaks: P109 and P151. docs/automation.md says that only `pool discard` fails a job so
Seen: 2 of 2 runs, by an outside tester. Control 0 of 1

The job ends as `failed`: "the pool's owner has given up its validators since the request". Nobody has run a discard. A job that the present programs have begun finishes by itself. A repeat of the request makes all five validators (one run), but a client may take that message for the owner's decision.

Cause (read): the job has no order in the book. `standFor` then takes any record of `dropsOf` for a discard, without looking at `isDiscard`.

Fix to try: count only the drops with `isDiscard` there.
