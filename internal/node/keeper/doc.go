// Package keeper keeps a stamp of the slashing store's plans off the disk. A start whose store matches the stamp is
// proven, and loses only the time away. Package recovery says what such a start counts as, and why that is safe.
//
// # The rules
//
//   - The keeper is a small parent process. It runs the operator as its child, the worker, one at a time, and holds the
//     folder's lock meanwhile. It has the stamp in memory only, so stopping the operator ends the stamp.
//   - The stamp is a doubt epoch, and a digest of the last own plan for every key. It changes before a plan is written.
//   - A start that is not proven stamps its own epoch as the doubt epoch.
//   - The keeper also holds the epoch up to which plans show no pass of the start check. It rises before a handover leaves.
//   - The keeper's stamp is forgotten at any sign of a snapshot: a stall of the keeper, a step or a gain of the clock,
//     a node's jump or veto, a block from the future, or a twin. There is then none until the worker has gone through a start.
//   - It is also forgotten when the operator may have been given up: after a minute in which no worker has run, and when
//     a worker dies overdue. A shorter stall of the worker alone is a start too, but keeps the stamp, unless a peer
//     shows that a copy has run meanwhile: see [Tokens]. After an absence of over two seconds, a key gets no plan until
//     2f of its other members have been heard on that. A copy that shows later makes a new start, which is not proven.
//   - A keeper that a peer shows to follow one on another machine, or in another folder, may be such a copy. For 90 seconds
//     its worker signs no vote and no handover, unless 2f+1 of the key's other members hold its token.
//   - A TPM may hold the stamp too. Before each plan is written, the TPM is up to date or blank. To spare its flash, it
//     holds a stamp only while the source stands still, and after a stop. It takes a new doubt epoch only once a
//     committee has agreed on a vote since the start. A twin takes the stamp from the TPM too. The TPM is read before each
//     use, and contents that we did not write show a twin.
//   - The operator record names the TPM. Where that TPM is out of reach, the operator writes no plan.
//
// model/keeper searches these rules, and slashes a validator with any one of them weakened.
//
// # Why it costs nothing
//
// The stamp lies in a [Page] of memory that both processes share, so no plan waits for the keeper. While the worker
// keeps its own time, it would notice a stall of the machine itself. It says on the page when it is next due to look, and
// sets the keeper's alarm for a little later. So the keeper wakes only while its worker is late or away: see [Watch].
//
// A keeper outlives upgrades of its worker. So the page, the inherited files and the messages change only with [Protocol].
package keeper
