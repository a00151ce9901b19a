# W816: `--can-stop` counted on peers that could not carry the validators

**Status.** Fixed. Found by an outside tester. Case: can-stop-forgets-the-coming-fork, can-stop-counts-a-member-with-no-share.

**How it showed.** It allowed a second restart shortly before Izar, and a stop beside a restored member that did not know of its missing shares.

**Cause.** A peer called itself sound by the present slot's fork, and without having read its pool's log.

**Fix.** It looks a period of leaves ahead. It is not sound with an unread or stale log, a forgotten pool, a share that ends by the next epoch, under 1 MiB of disk, or a head over four slots old.

**Cost.** The answer is no in those cases, also beside a member whose execution node is merely down.

**Test.** `TestAStartCountsIfItsPeriodSpansTheFork` and `TestAnOperatorIsNotSoundIfItMayFailUnseen`.
