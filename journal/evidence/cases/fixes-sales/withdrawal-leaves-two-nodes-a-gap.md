# A withdrawal beside a wrong reward leaves a gap between two nodes

**Promise.** With one wrong field of the first node, and a sound second node, the books equal the chain's.

**Runs.** By a developer, once each: a gap before the fix of P1820, and the chain's books with it and in the control.

**Without the script's execution proxy,** the wrong reward is booked, before that fix and with it. The simulated chain takes a withdrawal off the balance, and lists it in no payload. That is a second wrong answer, which fits the first.
