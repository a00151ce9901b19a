# P731: a file of headers was refused if its lines ended in CR

**Status.** Fixed. Found by an outside tester. Case: headers-file-refuses-cr.

**How it showed.** `init` said that line 1 lacked the form `Name: value`.

**Cause.** The file was split only at LF.

**Fix.** It goes through `typed.WithNewlines`, as a file of validators' settings does.

**Cost.** None.

**Test.** `TestAHostedNodeIsAskedAsItsAddressSays`.
