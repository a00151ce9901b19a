/*
 * Proofs and erasure, with two sharings among the same four new members.
 *
 * Two copies of the pool may deal at once, and a generation from before a pool's migration may have two certified
 * sharings. Any message may be lost.
 * In each epoch one new member may lose its disk, or get an older one back. With LIAR, no disk is lost, but the fourth
 * new member proves every share and helps with none.
 * With MANY_LOSSES, any number lose their disks, but none between its second answer and the erasure that follows.
 * One former member is dead, so the first erasure ends the old sharing. Epochs are not counted.
 */
#include "common.h"

#define SEATS 4
#define QUORUM 3

#ifdef LIAR
#define LIARS 1
#else
#define LIARS 0
#endif

#define HONEST (SEATS - LIARS)

/* The sharings are 0 and 1. Each of these bytes is a set of them. */
typedef Member {
	byte holds;
	byte everHeld;      /* what some backup of it holds */
	byte provedNow;     /* in this epoch */
	byte provedEarlier
}

Member members[HONEST];
byte dealt, logged, certified;
byte lost;     /* the log has closed its move with another outcome */
bool diskLost; /* in this epoch */
bool erased;

bool command_loses_nothing = true;  /* No command takes the key from having 2f+1 honest holders to having fewer. */
bool stops_only_for_holders = true; /* A former member stops only for a sharing that 2f+1 held in this epoch. */

/* Scratch values, which are 0 between steps. */
byte m, sharing, i, count, holders, kept;
bool wasAlive, alive;
#define me members[m]

inline countHolders(which) {
	holders = 0;
	for (i : 0 .. HONEST - 1) { holders = holders + has(members[i].holds, which) }
	skip
}

/* A sharing with no certificate cannot sign, and cannot get one once the former members have erased. */
inline findAlive() {
	alive = !erased;
	countHolders(0);
	alive = alive || has(certified, 0) && holders >= QUORUM;
	countHolders(1);
	alive = alive || has(certified, 1) && holders >= QUORUM
}

/* A member stores a share once. The dealing is over before its sharing is logged. */
inline store() {
	require(has(dealt, sharing) && !has(logged, sharing) && !has(me.everHeld, sharing));
#ifdef ONE_PENDING_SHARE
	me.holds = me.holds & certified;
#endif
	add(me.holds, sharing);
	add(me.everHeld, sharing)
}

inline prove() {
	require(has(logged, sharing) && has(me.holds, sharing));
	add(me.provedNow, sharing)
}

inline countProofs(ofSharings, earlierToo) {
	count = LIARS;
	for (i : 0 .. HONEST - 1) {
		count = count + (((members[i].provedNow | (earlierToo -> members[i].provedEarlier : 0)) & ofSharings) != 0)
	}
	skip
}

/* The former members store their limits, and the certificate exists. */
inline handOver() {
	require(has(logged, sharing) && !has(certified, sharing) && !erased);
#ifdef HANDOVER_ON_OLD_PROOFS
	countProofs(only(sharing), true);
#else
	countProofs(only(sharing), false);
#endif
#ifdef NO_RECEIPTS
	/* Only receipts show whose keys a sharing names. Without them, a thief proves a sharing of its own. */
	count = SEATS;
#endif
#ifdef HANDOVER_ON_FEW_PROOFS
	require(count >= QUORUM - 1);
#else
	require(count >= QUORUM);
#endif
	countHolders(sharing);
#ifndef MANY_LOSSES
	check(stops_only_for_holders, holders + LIARS + diskLost >= QUORUM);
#endif
	add(certified, sharing)
}

/* Without MANY_LOSSES a disk may be lost after this too, so the second answer adds nothing. */
inline askAgain() {
#if defined(MANY_LOSSES) && !defined(NO_SECOND_ANSWER)
	countHolders(sharing);
	require(holders == HONEST);
#endif
	skip
}

inline erase() {
	askAgain();
#ifndef ERASE_UNCERTIFIED
	require(has(certified, sharing));
#endif
#if defined(ERASE_ON_OLD_PROOFS)
	countProofs(only(sharing), true);
#elif defined(ERASE_ON_MIXED_PROOFS)
	countProofs(certified, false);
#else
	countProofs(only(sharing), false);
#endif
#ifdef ERASE_ON_A_QUORUM
	require(count >= QUORUM);
#else
	require(count == SEATS);
#endif
#ifdef GOAL_ERASURE
	goal(certified == (only(0) | only(1)));
#endif
	erased = true
}

/* The rule of erasure also guards a new member's share of the generation's earlier sharing. All members agree which that is. */
inline dropOtherSharing() {
	require(certified == (only(0) | only(1)) && has(me.holds, sharing));
#ifndef EITHER_SHARING_REPLACES
	require(sharing == 1);
#endif
#ifndef LATER_SHARING_REPLACES
	countProofs(only(sharing), false);
	require(count == SEATS);
#endif
	askAgain();
	me.holds = only(sharing)
}

inline dropPending() {
#ifdef DROP_ANY_PENDING
	require(!has(certified, sharing));
#else
	require(has(lost, sharing));
#endif
	remove(me.holds, sharing)
}

inline loseDisk() {
#ifndef MANY_LOSSES
	require(LIARS == 0 && !diskLost);
#endif
	select (kept : 0 .. 3);
	me.holds = me.everHeld & kept;
	diskLost = true
}

inline nextEpoch() {
	for (i : 0 .. HONEST - 1) {
#if defined(HANDOVER_ON_OLD_PROOFS) || defined(ERASE_ON_OLD_PROOFS)
		members[i].provedEarlier = members[i].provedEarlier | members[i].provedNow;
#endif
		members[i].provedNow = 0
	}
	diskLost = false
}

inline command() {
	findAlive();
	wasAlive = alive;
	if
	:: !erased -> add(dealt, sharing)
	:: store()
	:: has(dealt & ~lost, sharing) -> add(logged, sharing)
	:: has(dealt & ~logged, sharing) -> add(lost, sharing)
	:: prove()
	:: handOver()
	:: erase()
	:: dropOtherSharing()
	:: dropPending()
	fi;
	findAlive();
	check(command_loses_nothing, alive || !wasAlive)
}

active proctype steps() {
	do
	:: atomic {
		select (m : 0 .. HONEST - 1);
		select (sharing : 0 .. 1);
		if
		:: command()
		:: loseDisk()
		:: nextEpoch()
		fi;
		sort(members);
done:		m = 0; sharing = 0; i = 0; count = 0; holders = 0; kept = 0; wasAlive = false; alive = false
	}
	od
}
