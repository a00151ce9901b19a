# P3215: a top-up that another file has failed with the wrong code

**Status.** Fixed. Found by an outside tester (a model). Case: overlapping-top-up-is-no-conflict.

**How it showed.** The code was `failed`, where the manual says `conflict`.

**Cause.** The error had no name.

**Fix.** It has one.

**Cost.** None.

**Test.** `TestAValidatorThatAnotherFolderHasFundedIsNoTarget` asks for the code.
