// Package coordinator has the pool's commands. Each has the same shape:
//
//  1. Read the log from the chain (package logcopy), and ask the members of the validators that it concerns (package survey).
//  2. Plan the orders that the log still lacks (package planner). With too few of the guardian's keys at hand, stop with
//     an [UnsignedError]. Otherwise send them (package sender), and plan again if a rival's came first.
//  3. Carry out what the log has open (package keyjob), and have the members sign what is to be signed (package deposits).
//  4. Wait until all of that is final.
//
// No step depends on an earlier run, but through the log and the members. So a command that was killed is run again, and
// the same goes for a second copy of the folder, and after the loss of the store.
package coordinator
