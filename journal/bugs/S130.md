# S130: an import's certificate that came after its stop's began no doppelganger check

**Status.** Fixed.

**Found by** a reviewer of the key's life, by reading and then by a test in virtual time.

**How it showed.** An import's certificate reached no member, and the key's old client ran. The owner took the key back with `pool stop`, as the failed command advises.
In that epoch the import's certificate arrived, from another copy's `pool resume` or from one liar. The committee then voted until the stop's limit, beside the old client. Nobody was restored, and there was no takeover.

**Cause.** The stop's certificate made the member's record of the key, and a new record counts as cleared. An import began a check only if it was the newest certificate.

**Fix.** It also begins one if the newest certificate is a stop. No model has the doppelganger check, and the change only refuses more.

**Cost.** None that was seen. No format changes.

**Tests.** `TestAnImportThatComesAfterItsStopStillNeedsItsCheck` (`internal/lab/virtual`). Two cases failed first, and the third is their control.

**Attacked** afterwards. Only read; no way round was seen.
