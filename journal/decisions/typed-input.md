# What people type and save

**The problem.** Trials as a user found the same fault in many places. `pool policy KEY --graffiti x` dropped that validator's fee recipient. `--gas-limit 060000000` was read as octal.
A byte order mark became part of a password. A hosted node's URL, a client's folder of keystores and a Keymanager API's history were each refused. Each reader had rules of its own.

| Question | Options | Choice |
|---|---|---|
| numbers and lists in flags | a type of ours at each flag, which a new flag can forget; or one wrapper around all flags of the finished command tree | the wrapper, `cli.ReadFlagsAsTyped`, over `base/typed` |
| `60,000,000` | take it, or refuse it | refuse, and say why. `--validators 32000,8000` is a list, and elsewhere a comma is a decimal point |
| a repeated flag | refuse all, or let the last count | refuse two files or two accounts. For the rest the last counts, with a notice, since aliases and scripts rely on that |
| where limits of sense live | in the log's rules, or in the command | in the command. A stored log with a gas limit of 1 must still open |
| the gas limit's range | from 10M, or from 30M | 30M to 1,000M, which catches one zero too few in 60M or 200M, and one too many in 200M. 600M for 60M passes |
| a vault that was locked with the mark | rewrite it; or try the spellings | try them: the text, that with no spaces at its end, that with a mark, and the file's bytes. A wrong password then costs two to four derivations, and no file changes |
| accents | drop Unicode's marks; or keep the first code point of each decomposed character | the second, which is what `altNormPassphrase` in wealdtech's `go-eth2-wallet-encryptor-keystorev4` does |
| a password for each keystore | try every password on every keystore; or pair them by name, and else by order | pair them. 100 keystores could take 5,000 runs of scrypt the other way |
| a change of one field of a validator's policy | a new mandate that names single fields; refuse while a later policy is due; or repeat the other field, and order the later policies again | the last. It needs no new format, so every member follows it. A series that is cut short is kept, and the next change finishes it |

**An empty operator in a large request.** The least loaded operator got each seat, so a newcomer sat in all 1,020 committees of one import. A hard cap would make plans fail that labels force.
So an operator that has had its quota only goes to the back of the queue. Twice an even share was the first idea, but with eight operators that is still every committee.
The quota is therefore also at most halfway from an even share to all: 52 of 1,020 with 160 operators, and 765 with eight. Many small requests in a row each chose the newcomer all the same, since each quota was rounded up to one. For an operator more than 16 seats under the median, a small quota is now rounded by chance. To do so for all would unbalance an even pool.

**Deposits in the queue.** The API gives the whole of `pending_deposits` or nothing. It is read only while a key has no account. A deposit can be credited between the two readings, so keys that are in neither are looked up once more.
If the queue cannot be read, the status is unknown: "not deposited" would invite a second payment.

**First left as they were.** `splitkey record --address` replaced all addresses, as its help said, and `pool guardian` reset the threshold. Both now keep what they do not name. A stale address costs a caller a quarter of a second, while a dropped one can cut peers off. And one new key turned a guardian of 3 of 3 into 2 of 3.
