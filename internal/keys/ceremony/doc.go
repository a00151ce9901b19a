// Package ceremony is one member's part in making a validator's leanXMSS key, with no dealer. It reads and writes the
// member's files, and leaves the making of connections to its caller. They must be private even against a quantum computer.
//
// The four members meet, as often as it takes. Each meeting goes on from what all four have on their own disks:
//
//  1. Unless all have the same charter, they agree fresh secrets, sign a new charter, and toss the key's parameter.
//  2. Unless all have the same whole table, they make a run. It has fresh keys, which stay in memory. It keeps a batch
//     only if all four show the same hash for it, and makes the others by package mpc. No batch is taken from a peer,
//     which could know its chains. The first batch is always made anew: restored members could finish one charter twice,
//     and the two keys must not share the leaf of the proof of possession.
//  3. Each member computes the root from its own disk. Once all four have said that they have that table, a member pledges
//     itself to it, and signs the certificate.
//
// A pledged member takes part in no other run or charter. A validator's key is never replaced, so a liar that held back
// its signature on two certificates could otherwise leave honest members with different keys for good.
//
// The rest takes only three members. Each asks the others for the certificate, and for their shares of the proof of possession.
package ceremony
