// Package recovery decides what an operator may sign after it may have lost its memory.
//
// # The problem
//
// A disk cannot show that it is current. It may be a backup, or a snapshot, or empty, and the slashing store on it may lack
// signatures that were released. One such member and f Byzantine members are enough to slash a validator.
// So safety must not rest on the store. It rests on a promise about the future that binds every image of the disk alike: the plan.
//
// # The rules
//
// A start is the beginning of the process. It is also any sign that the process may be a resumed snapshot: a stall of over
// a second, or a jump of its clock or of a beacon node's. The start slot is the latest slot in which any earlier image of
// this operator can have acted, and the start epoch is that slot's epoch. [Clock] says how both are found.
//
//  1. A process owns the epochs after its start epoch. Only the owner writes a plan for epoch E, only during E, and only once
//     for each validator. A plan names the one slot in which the validator attests, and the one source epoch.
//  2. A member signs nothing in its start slot or before. It attests only in the planned slot, and with the planned source.
//  3. A plan that is found on the disk counts, however old the rest of the disk is.
//  4. A member adopts a plan that 2f+1 other members confirm, as their own or as adopted. An adopted plan goes before its own.
//     A member adopts and plans only for the latest epoch that it has been in, which at first is the start epoch.
//     A start forgets what was adopted.
//  5. Each validator has a lowest source, and no plan is written under it. After a start it is the source of the disk's plan
//     for the start epoch E, and E-1 if there is none. Writing or adopting a plan sets it to that plan's source.
//     It is 0 for a generation that takes office after the start epoch, since no earlier image can have planned for that.
//  6. A signing limit lies past the latest epoch, and at or over the lowest source. Nothing is planned or signed over a signing limit.
//
// All of this holds for each generation of a validator apart. Signing limits keep the generations from conflicting.
// A person can set rules 1 and 5 aside, by vouching that the disk is current. The proof then rests on that person's word.
//
// # Why nothing slashable is signed
//
// Count f members of the committee as Byzantine, which leaves 2f+1 honest ones. Call a plan chosen if f+1 honest members wrote it.
//
// An honest member writes at most one plan for a validator and an epoch, over all images of its disk. Its processes run one after
// another, and a process that starts after a plan for E was written has a start epoch of E or later, so it does not own E.
// Two sets of f+1 honest members overlap, so at most one plan is chosen for an epoch.
//
// An adopted plan is chosen: f+1 of its 2f+1 confirmations are honest, and each was written, or was adopted earlier.
// A signature follows a chosen plan, for the same reason.
//
// No double vote: two signatures for one epoch are for one slot, and have an honest signer in common. Within one start, that
// signer's store refuses the second. Across starts, rule 2 does. The same goes for two blocks.
//
// No surrounding vote: the chosen plans for epochs D and E, with D before E, have an honest writer in common, even among the
// first f+1 honest writers of each, who wrote before anybody could adopt that plan. Ever since it wrote
// its plan for D, that member's lowest source has been at least that plan's source. A start sets it to the source of a plan for
// D or later that the member wrote, or to the start epoch less one, which no source in D exceeds. Adopting sets it to the source
// of a chosen plan for an epoch from D to before E. So, by induction, the source of the chosen plans never falls.
//
// No overlap at a handover: 2f+1 members give a signing limit, so one of them wrote each chosen plan. If it wrote the plan
// before it gave its limit, then its lowest source and its latest epoch cover the plan. If after, rule 6 does. Likewise one of
// them signed each block. This part alone rests on a disk: the limit is kept beside the share, in the vault. A member that
// runs from an older vault after it has set a limit counts as Byzantine for that handover.
//
// # The price
//
// If attesters are drawn again, or the source changes, in the middle of an epoch, the rest of that epoch's attestations are lost.
// If more than f members lack a plan for the same epoch, the validator waits for the next epoch. If the chain does not
// finalise either, the validator waits until it does, or until a person vouches for the disks.
//
// # Shape
//
// The package has no goroutine, socket or file, and reads no clock. A [Machine] never calls its caller: each method returns
// before anything else happens, and what the machine wants done waits in [Machine.Orders]. model/recovery.pml and model/clock.pml check these rules.
package recovery
