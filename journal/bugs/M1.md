# M1: If a command dies or its store fails after the handovers, the whole batch stops until a person acts

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** If a command dies or its store fails after the handovers, the whole batch stops until a person acts. With a failed store it prints "Reshared". Breaks P4, and P50 of [the promises](../evidence/promises.md).

**Cause.** Only the pool builds the certificate, and `attempt.run` returns when `keepNewCertificates` fails.

**Lead.** Rule 6 of [the model of clearing](../../model/clearing/README.md). A member that signs the watermark late can slash, so keep to that rule's margin.

**Tests.** Marked as expected to fail: `TestDutiesGoOnIfThePoolDiesAfterTheHandovers` (`internal/lab/virtual`), `TestScriptDutiesGoOnIfTheStoreFailsAfterTheHandovers` (`e2e`, with `store-fails-after-handovers.sh`).
