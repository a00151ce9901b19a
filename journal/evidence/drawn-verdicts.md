# The verdicts against the chain, in drawn runs

**2027-01-05 · holds**

**Result:** The first 40 runs found [W63](../bugs/W63.md) and [W64](../bugs/W64.md). In no run was an honest member called a liar.
After their fixes some 110 runs were made. Seed 50 showed a mistake of the judge, which now looks at all three epochs of a silence of three. Seed 109 showed [another](../bugs/J10.md).

    go test ./internal/lab/virtual -run DrawnVerdicts -verdict-seed 1 -verdicts 100 -timeout 0

A run has whole operators in virtual time, for 14 epochs of four slots, and takes some 10 s of one core. Its committees have 4 or 7 members, of which up to f lie.
Up to f + 2 operators at a time have each of 21 faults. The pool moves, refreshes and resumes, and is often cut off halfway. Twice in each epoch every operator and the pool are asked how they are.

A validator is *silent* if no vote of its has reached the chain for two epochs, or for three if the same members have voted for others. A run fails if, through those epochs and just after them:

- the pool says that it can sign, unless some nodes get their blocks late, the same members have voted for others in each of those epochs, and the pool names its missed votes;
- an honest member is ready, although all of its validators are silent, and it does not say that it has handed them over;
- or such a member warns of nothing.

It also fails if an honest operator counts a lie of an honest one, if the pool calls one `lying`, or if a command has evidence against one.
And it fails if an operator with no fault says that it gets nothing through, after an epoch in which all validators voted.

A member that is ready and warns passes, as long as one of its validators votes. A vote that came late counts as a vote.
