# Migrations with the earlier releases' real programs

**2027-01-08.** `make migration`, once, with its three pools at the same time on 4 cores of an AMD EPYC that other work shared. It took 231 s.

**Result:** All three pools migrated. Of the 23,040 attestations that were counted, none was missed, and nothing was slashed.

The tests build `c99aaf23` and `943b0e31` from the repository's history. Each pool has five operators, of which four are witnesses, and 256 validators in committees of four. One key is imported.
The chain is this release's simulated one, with all duties and two slots of 2 s in an epoch. So every key attests every 4 s.
An upgrade is a SIGKILL, a start with the new programs, and a second SIGKILL and start. The next operator follows once that one says that it is ready.
Each test ends by replacing a member and stopping the imported key. The former member must have erased its shares, and the key must be silent after its exported history.

| Made by | What happens | Attestations | Blocks |
|---|---|---|---|
| `943b0e31` | The witnesses upgrade first. After the first, the old command signs a standing rule and replaces the hot key. `pool migrate` is killed 14 times, and an operator after each. The fifth operator upgrades after the migration. The commands of `docs/migration.md` run as printed | 10,496 of 10,496 | 82 of 82 |
| `c99aaf23` | All go to `943b0e31`, and then to this release, before the pool does anything. All are killed at once. Every exit is signed. An offline guardian migrates the pool, and an old copy of the folder finds that | 7,040 of 7,040 | 55 of 55 |
| `943b0e31` | A takeover. Two witnesses and the fifth operator upgrade, and all are killed at once. The pool migrates with `--gone` for a witness that has yet to upgrade | 5,504 of 5,504 | 43 of 43 |

**Not counted:** the time from killing all operators at once until every key has attested again. In the third pool, that also waited for a third witness's upgrade.

The command is killed before the first request of each kind to its execution node, once before its record is sent and once after, and just after the node has taken the record. It is not killed between two writes to its folder.

CI runs the first two with 32 validators each, and kills an operator only around the sending of the record. Their first whole runs took 187 s and 155 s, and missed no attestation of 960 and 720.
The second lost 1 block of 45, during its ten rolling restarts. That was not traced, and the tests do not hold blocks.
Two runs before those failed in their set-up, at the import of a key whose files were of another network and pool.
After a last change to exits and policies before the opening, the short form ran again: 176 s for both at once, with 1,680 of 1,680 attestations and 105 of 105 blocks. The long form was not repeated.
