# A reload takes a wrong token for the only execution node

Kind: broken promise, by plain use. At aa96a0e9.

**Promise.** P137, docs/operator.md#change-a-setting: a reload changes nothing if it would leave no working execution node. The file of headers "works wherever a node is named", and "is read at each start and reload".

**Trigger.** `execution` ends in `#headers=FILE`. The token in FILE is changed to one that the node refuses, and `splitkey reload` is run.

**Result.** It exits 0 and says "No setting in force has changed". The operator has dropped the working token, gets 401, and reads no pool's log any more. With a token that the node takes (`--control`), it reads on.

**Cause.** `tryExecutionNodes` in operator/trials.go returns early if the URLs' texts are equal, but `reload` then makes new clients, which read the file again. Beacon nodes are compared with their headers (`HasNodes`). Its trial of the list in force would read the new file too. `checkRestart` has the same gap, by the code.
