# W814: a miss for want of a leaf was called slashable

**Status.** Fixed. Found by an outside tester. Case: no-leaf-is-called-slashable.

**How it showed.** After a refresh under Izar, each member logged `refused`, and named the other three as absent.

**Cause.** Every refusal that the tracker did not list became `refused`.

**Fix.** The reasons `no_leaf` and `no_izar_key`, under which no member is judged.

**Cost.** Two more series in the metrics.

**Test.** `TestAMissForWantOfALeafOrAKeyBlamesNobody`.
