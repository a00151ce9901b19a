# Leads

What was read or seen once at c99aaf23, and not reproduced then. Each became a bug with a file of its own, or is shown here to be none.

| Lead | Verdict | Evidence |
|---|---|---|
