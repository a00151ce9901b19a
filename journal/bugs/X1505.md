# X1505: a store's password that began with a slash was printed

**Status.** Fixed. Found by an outside tester. Case: store-password-is-printed.

**How it showed.** An error named the password as the database.

**Cause.** With its slash unescaped, such a URL parses: the role is the host.

**Fix.** A URL with an `@` after its host, outside an option's value, is refused as malformed.

**Cost.** An `@` in a database's name must be written `%40`.

**Test.** `TestNoErrorQuotesAPasswordThatCutsItsURL`.
