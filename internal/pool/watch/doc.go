// Package watch says how a whole pool is doing. `splitkey pool status` looks once, and `splitkey pool serve` goes on
// looking. Neither needs a key that can sign or change anything.
//
// Three sources are read apart, so that a slow one holds up no other:
//
//   - the roster (roster.go): the pool's log, and so which members each validator has;
//   - each operator's word (line.go): its own problems, its shares, and what it sees of its peers;
//   - the chain (chain.go): each validator's status and balance, its last paid vote, and its blocks.
//
// Judge turns those facts into a Report, with no I/O. The page, the API, the metrics and the status only show a Report.
//
// No word comes with a proof, and f members of a committee may lie. So committee.go keeps to these rules:
//
//  1. A member is believed when it says that it cannot sign. A liar can thereby lose only its own vote.
//  2. What others say against a member counts only if more than f of the committee say it. That an operator is
//     down, any one of its committees can say for all.
//  3. A link counts as broken if either end says so. A liar can thereby break only its own links.
//  4. A member that we have not heard of late is unknown, and is never counted on.
package watch
