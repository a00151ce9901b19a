# C1: one frame from any peer ended an operator

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A generation count of 92 bytes, for an unknown key and with the rank -1, made each receiver panic.

**Cause.** `compareGenerations` took the sender to be behind, and looked for the newest certificate of a validator that it did not have.

**Fix.** Only a validator that we know is answered with a certificate.

**Cost.** None.

**Tests.** `TestAPeersGenerationCountEndsNoOperator`. [The fuzzer](../evidence/cannots.md#the-fuzzer) finds it too.

**Attacked.** The key manager's other handlers of frames were read for unknown keys and far counts. Nothing was found, and the fuzzer has since found nothing.
