# M76: a witness that was once called gone is never asked again, and a later `pool gone` does nothing

**Status.** Fixed. It came with the witnesses' catching up, and no release had it.

**How it showed.** In [the drawn histories](J3.md), seed 2,000,019. A witness was silent while a command went without it, and came back. Then another died. The log decided nothing, and the error asked for the `pool gone` that had been given.

**Cause.** A witness that has started does without one other. It kept to the first that was named, and left that one out of those whose answers it lacks. So nobody asked it.

**Fix.** Once two are named and unheard, both are asked. The count of answers is as before.

**Cost.** None.

**Tests.** `TestAWitnessThatWasCalledGoneAndIsBackIsHeardAgain`.

**Attacked.** Its test fails with the fix taken out. By reading, every check before a vote asks only whether the list is empty, and that has not changed.
