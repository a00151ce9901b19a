# M3102: withheld and slow payloads kept the log unread, and healthy nodes unusable

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: `late-payloads-keep-grandines-log-unread`, `withheld-checkpoint-payload-blinds-nimbus`, `slow-envelope-keeps-the-log-unread`, `healthy-grandine-is-called-unusable` and `doctor-calls-an-executing-grandine-optimistic`.

**How it showed.** Members said `pool_log_unread` or `no_beacon_node`, two restarts stopped the validators, and doctor failed a healthy node. A proxy or the lab's dialect stood in for each client.

**Cause.** Four places had a rule of their own for an optimistic answer. The envelope shared its deadline with its fallback, and doctor waited 2.5 s for an execution.

**Fix.** One judge. It also takes a block that passes over a withheld payload, and a finalised block under a verified head. The envelope gets half of the time. Doctor asks a node that is out of sync again, with two slots more. See [the decision](../decisions/one-judge.md).

**Cost.** After a withheld payload, a Grandine that announces the next block only as optimistic is asked for two blocks. Doctor takes up to a slot longer over an optimistic node.

**Test.** `TestWithheldAndSlowPayloadsKeepTheLogRead`, `TestANodeThatIsSlowToServeAnEnvelopeKeepsTheLogRead` and `TestOnlyWhatANodeHasValidatedCountsAndAllOfThatDoes`.
