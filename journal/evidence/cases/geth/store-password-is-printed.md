# A store's password is printed if it begins with a slash, or with digits and a slash

**Harm:** security, minor. The password goes to standard error and into the JSON. docs/pool.md advises `~/.pgpass`, and a slash in a URL's password should be escaped. But about one base64 password in fifty has this form.

**Promise:** `store.connect` returns "a name for the store, which has no password in it", and hides a malformed URL since "the error may quote the password". No page promises this of the store.

**Trigger:** `store: postgres://ROLE:/Zk3v…@127.0.0.1:1/staking`. `pool resume` says `cannot reach the store … of database "Zk3v…@127.0.0.1:1/staking" at ROLE:5432`.

**Cause** (read): the URL parses, with the role as its host and the rest as the database's name.

**Fix to try:** call a URL malformed if an `@` follows the first slash after `://`.

**Repeated:** 3 of 3 runs. **Control:** the slash is escaped, and nothing is printed.
