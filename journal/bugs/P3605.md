# P3605: the colours broke the other promises of a plan, and an import broke them in silence

**Status.** Fixed.

**Found by** an outside tester (a model). Cases: rare-client-sits-in-every-committee, colours-put-a-threshold-in-one-region and import-breaks-the-colours-in-silence.

**How it showed.** An operator with a rare client sat in 40 of 40 committees, at a mean load of 10. With `os=linux` on all operators, each committee had a threshold in one region. An import took the pool from four waves to seven, and did not say so.

**Cause.** The bound on the load was applied to a count that ignores colours. The colours gave way only to a choice that exposed no label at all. Only resharings spoke of clashes.

**Fix.** A try that crowds an operator, which a choice with no regard to clients does not, loosens the clients. The coloured and the plain choice are compared label by label. `withPool` speaks of clashes after any command that has changed a committee, also if the pool has thereby ceased to keep to the colours.

**Cost.** A plan that crowds an operator takes one more choice, and a try for each step of slack. The clients then give way in all of its committees. Where both choices expose a label, the colours may do so in a tenth more committees. A job of the API still says nothing of colours.

**Tests.** `TestDrawnPlansKeepAllPromisesAtOnce`, `TestACommandThatBreaksTheColoursSaysSo`.
