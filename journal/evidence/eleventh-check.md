# An eleventh check of the promises

**2027-01-08 · commit 2649ec22 · holds with an exception**

**Result:** No run gave two conflicting signatures. The check found [M180](../bugs/M180.md).

In a pool of four with two members upgraded, one of the others was dead, and the other restarted on `943b0e31`. None of the next 28 votes landed. With no member upgraded, all 28 did.
