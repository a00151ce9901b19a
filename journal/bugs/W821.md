# W821: the pages hid the age and the span of their figures

**Status.** Fixed. Found by an outside tester.

**How it showed.** A paused page stayed "All is well" after the operator died, and the notice of a dead service scrolled away. A column of votes did not say that it covers one epoch, and blocks that could not be judged were left out. Find needed 0x, and a name's own case.

**Cause.** A pause stopped all requests. The rest was never shown.

**Fix.** A paused page says so, and goes on asking. The notice stays in sight. Each figure names its span, and what it leaves out. Find takes both forms.

**Cost.** None.

**Test.** `TestStatusPageNamesDeadPeersAndShowsItsAge` and `TestPoolPageFindsLooselyNamesItsSpansAndShowsItsAge`, in Chromium.
