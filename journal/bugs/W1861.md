# W1861: `pool delegate --least-size` read octal and hexadecimal

**Status.** Fixed. Found by an outside tester. Case: least-size-is-not-decimal.

**How it showed.** `010` became 8, and `0x7` was taken.

**Cause.** It is the only flag of type `uint8`, which the table of numbers' types lacked.

**Fix.** The table has it. It now has each type of number that any flag uses.

**Cost.** None.

**Test.** `TestFlagsAreReadAsTyped`.
