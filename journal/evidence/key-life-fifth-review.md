# The late fixes of imports, notes and handovers

**2027-01-05 · one reader who had written none of the code · some 5 minutes · commit 13e9bf08**

**Result:** One way to votes under an imported history ([S91](../bugs/S91.md), open), and one to lose a key ([L53](../bugs/L53.md), fixed). Both were found by reading, and then shown by a test.

The reader found nothing more in S53, S72 to S77, S80, S82, S87, S90, M1, M45 and M92, and ran nothing.
Not read: the DKG, deposits and top-ups, `pool free`, the mender's loop, the store, the witnesses' tellings, and most models. Exits and the witnesses' vote were only skimmed.
