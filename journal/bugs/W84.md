# W84: a lost connection was taken for a damaged store

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** If the connection to PostgreSQL broke as a command opened the store, the command said "rename the schema", which throws the shared plan away. At other steps of the opening it did not say whether its mandate was in the log. Breaks P52.

**Cause.** Only reads marked a lost connection, and only a pool that had opened gave a verdict.

**Fix.** Every request marks it, and a command that could not open the store says that it added no mandate.

**Cost.** None.

**Tests.** `TestALostConnectionIsNotTakenForADamagedStore` (`e2e`).

**Attacked**, with real processes. The connection to PostgreSQL was cut at each of the 24 requests of a `pool policy`. No message called the store damaged, and each verdict matched the log. Other commands were not run.
