# M1847: a reload took a wrong token for the only execution node

**Status.** Fixed. Found by an outside tester. Case: reload-takes-a-refused-execution-token.

**How it showed.** A file of headers got a token that the node refuses. `splitkey reload` said that nothing had changed, and the operator read no log any more.

**Cause.** The trial compared the URLs' texts. It would also have read the new file for the list in force.

**Fix.** A reload and a restart compare the headers too, and hold the new list against the clients that are in use.

**Cost.** None.

**Test.** `TestAReloadTriesAnExecutionNodesNewHeaders`.
