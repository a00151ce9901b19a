// Package histories runs the real pool, key managers, log keepers and start checks through drawn histories of commands
// and faults, in virtual time and on a simulated ledger. It has only tests. `make histories` runs 10,000 of them.
//
// A history is a few acts. In each act some faults begin or end, and then up to three copies of the pool's folder run
// a command each, at the same time. After the last act the faults end, and a staker fixes what commands can fix.
//
// Any number of machines may go back, with their execution nodes, which then stand still or follow a fork with few blocks.
// At most f members cheat. The cheats, and those whose nodes lie or show a busy fork, are 2f together.
// A fork may have records of its own, which a reorg has dropped from the true chain.
//
// These promises are checked, from the true chain, the operators' disks and the messages to and between them.
// A failure begins with the words in brackets.
//
//  1. No key has two signing committees, however many disks go back. Nothing is excused. [two committees]
//  2. No key that has a threshold of live shares loses that threshold through a command. [lost]
//  3. Once the faults end, the members finish each switch, and commands alone bring back every such key and every imported
//     one, unless over f of its listed members are gone. [stopped]
//  4. The auto-replace policy takes a seat only from an operator that over f honest members have missed for the rule's time.
//     It keeps its pause, and fills at most f seats of a committee. [pushed out]
//  5. No record counts that a stranger has sealed, that a thief of the hot key has made up, or that has counted before.
//     Nor does one by a hot key that the guardian has replaced. [forged]
//  6. A move or an import that succeeds is final and handed over. A deposit is written only for a final sharing that every
//     member has stored. [not done]
//  7. What an operator has as final is what the chain's final records fold to, unless its node has lied. [two logs]
//  8. A thief of the hot key and a delegated key stays within the delegation's terms, gets nothing after its end, and gets
//     no deposit into the staker's folders. An honest member signs only exits that the final log names, unless its node
//     has lied. [overstepped]
//
// TestHistoriesOfLeaving draws stops and freeings too, with one beacon node that shows every validator as paid out.
// There an owner with an exported history counts as a committee. A member may erase a key only after its stop, or if
// both the guardian and the member's own node say so. And once the faults end, the owner of a stopped key gets a history.
//
// TestHistoriesOfImports imports keys again and again, each time with more of their histories. Its flag
// -import-histories says how many to run. There nothing signs under the history of an import that was done. [history lost]
// And a member gets each later import, from `pool resume` or from its peers.
//
// Some histories put all faulty members into one committee, and have them act together (edge_test.go). Others have two
// pools contest one key (twopools_test.go).
//
// From seed 2,000,001, where `make histories` begins, TestHistories gives all kinds their turns (kinds_test.go).
//
// From seed 1,000,001 to 2,000,000 the pool also has an auto-replace policy, an auto-replacer and a thief of the hot key.
// `make rule-histories` runs those.
//
// From seed 900,000,001 a thief has a delegated key too (delegate_test.go). `make delegate-histories` runs those.
//
// The operators have no engine, so a history shows who may sign and not who does. Package lab/virtual tests commands
// beside duties.
//
// A seed fixes all that is drawn. Go's scheduler and the order of maps still vary, so a failure may take several
// runs of its seed to come back. A failed history prints its story.
package histories
