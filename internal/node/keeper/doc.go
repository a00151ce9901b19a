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
//   - An operator whose worker hangs, is missing or is unheard for over two seconds may have been given up, and a copy of it started.
//     After such an absence the keeper's stamp proves only a start in the epoch in which a worker was last heard,
//     since no copy owns that epoch. It keeps no pass of the start check, and counts for nothing if a TPM had a stamp too.
//   - A TPM may hold the stamp too. Before each plan is written, the TPM is up to date or blank. To spare its flash, it
//     holds a stamp only while the source stands still, and after a stop. It takes a new doubt epoch only once a
//     committee has agreed on a vote since the start. A twin takes the stamp from the TPM too. The TPM is read before each
//     use, and contents that we did not write show a twin. Each change begins with a new claim, under which alone it holds, so
//     every plan of a twin shows, and no late write hides one.
//   - A worker that finds a twin's write where a stamp was writes no more plans, and ends. That stamp may have proven the twin.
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
