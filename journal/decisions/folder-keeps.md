# The folder keeps what the log cannot give back

**The problem.** The store is called a cache, but alone had the epochs of older handovers, and another folder's customers: [P3305](../bugs/P3305.md) and [P3306](../bugs/P3306.md).

| Option for handovers | Outcome |
|---|---|
| Keep every certificate in the store | A tester's trial, which passed one case of two. A lost store still loses them, and each survey verifies all that it finds |
| Put the epoch into the log | A further record, and its gas, for each batch, and a new version of the fold. Not built |
| Note each certificate as it is stored | The whole file would be written for each round of each batch. Not built |
| Note at each survey, and at a command's end | Chosen. A key is surveyed before each move, while its members still show the newest certificate, so a killed command loses nothing |

| Option for customers | Outcome |
|---|---|
| Remember the latest change seen, and fail if the store lacks it | The folder would know that it is wrong, and not what is right. Not built |
| Have a reader write `customers.cbor` | It has no lock, and could undo a writer's change. Not built |
| Have a reader write a file of its own | Chosen. Copies of the book already merge by the time of each change |

None was timed.
