# P667: `pool free` took one beacon node for two

**Status.** Fixed.

Case: free-counts-one-node-twice

**Found by.** An outside tester.

**How it showed.** With the same URL twice, once with a closing slash, it freed a validator with no `--one-node`.

**Cause.** It compared the URLs as text.

**Fix.** It counts hosts and ports, with all loopback addresses as one host. Two names of one machine still count as two.

**Cost.** Two nodes behind one proxy's port need `--one-node`.

**Test.** `TestOneNodeUnderTwoURLsCountsOnce`.
