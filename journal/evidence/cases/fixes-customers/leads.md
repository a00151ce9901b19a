# What was run, and what is left
Runs began at 9c699fcc, and went on with a8330514, 5f29342c and 9b40afb6. A fix that "held" was run once.

## Run, and held
- The earlier cases of L1122, L1123, P1207, L1209, L1240, W1241, P1242, X1243 and W1246.
- L1125, L1208, L1210, W1213 and W1120, in their plain forms: the controls of the finds here.
- The fixes of seven of the finds here. That of `corrected-policy-pays-a-customer-twice` was run with `--customers-account` added. `new-recipient-brings-a-dated-sale-forward` comes from the fix of another.
- Books and drafts of v0.3.0 over an upgrade of `pool serve`, with a first node that prunes, and then a frozen fallback: no gap, and each figure was the chain's.
- A job whose member dies before the dealing (P911), and then `pool discard` or `pool replace`, another plan, and a lost `jobs/`: the same four deposits, and the right customer and books.
- In one folder: a repeated withdrawal warns, and is new once its files are moved away. A batch can be discarded, planned anew, and made after `pool.db` is lost.

## Run with no verdict
- W1204's case: the plan gave the consolidation's target the key, but the script was too slow for the fork.
- One run of the job's script at 5f29342c saw no order within 150 s, while the script itself held the final block back. The cause was not found. It did not recur in one run at 9b40afb6.

## Only read
W784 to W787, L1121, W1200, L1205, L1206, P1211, P1245, P1247, and W1244 with a shared store. Of W789, W822, W966, W1201, W1202, S1203 and W1212, little more than the entries.

## Untried leads
- A sale whose draft expires, and is ordered later: the buyer begins before its recipient, and is charged the seller's fees.
- Izar's plan and check still go by the last customer, even if that sale begins after the fork.
- A sale of a validator whose consolidation is pending gets no warning, and its fate stays `leaving`.
- `pool exit TARGET SOURCE` sends the target's exit even if the source's cannot be signed or is refused.
- Since W1218, one stopped source, or a node that cannot show the registrations beside any stopped validator, refuses all of `pool exit --all`. It may be needed in a hurry.
- After a job's second try, `pool status` says to run `pool create` for the stranded ones, which then makes none (each was seen once). Only a discard or a replacement clears them.
- A sound node that once fails slowly has no vote for the rest of a backlog, so a wrong fallback books that alone.
- The help of `pool settings apply` does not say that a new fee recipient dates the customer.
