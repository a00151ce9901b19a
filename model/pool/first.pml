/*
 * The receipts of a generated key's first certificate.
 *
 * Three honest members and a liar, who signs any receipt and any deposit. Any message may be lost.
 * A thief of the hot key puts together any certificate from the receipts that it has seen, and may log a later
 * generation at any time. Members go back to any backup. When the first shares stop is left to handover.pml.
 */
#include "common.h"

#define HONEST 3
#define QUORUM 3

byte stored;    /* the honest members that have ever stored their shares, and so have signed a receipt */
byte holds;     /* those that have theirs now */
byte certified; /* those that have taken a certificate */
byte deposits;  /* those that have signed the deposit */
bool logged, later;

bool deposit_has_all_holders = true; /* A deposit is signed only if every honest member has stored its share. */
bool certified_has_quorum = true;    /* A member takes a certificate only if 2f+1 members may have stored theirs. */
bool short_only_if_later = true;     /* Until the log has a later generation, that is every member. */

/* Scratch values, which are 0 between steps. */
byte m, receipts;

#define size(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define isFull (size(receipts) == HONEST)

#ifdef FEW_RECEIPTS
#define LEAST (QUORUM - 1)
#else
#define LEAST QUORUM
#endif

inline commit() {
	require(logged && has(holds, m) && (receipts & ~stored) == 0 && size(receipts) + 1 >= LEAST);
#ifndef SHORT_AT_ONCE
	require(isFull || later);
#endif
	add(certified, m);
	check(certified_has_quorum, size(stored) + 1 >= QUORUM);
	check(short_only_if_later, later || size(stored) == HONEST);
#ifdef GOAL_SHORT
	goal(size(certified) + 1 >= QUORUM && size(stored) < HONEST);
#endif
#ifndef DEPOSIT_BY_ANY
	require(isFull);
#endif
	add(deposits, m);
	check(deposit_has_all_holders, size(deposits) + 1 < QUORUM || size(stored) == HONEST)
}

active proctype steps() {
	do
	:: atomic {
		select (m : 0 .. HONEST - 1);
		select (receipts : 0 .. 7);
		if
		:: !logged -> add(stored, m); add(holds, m)
		:: logged = true
		:: logged -> later = true
		:: commit()
		:: remove(certified, m)
		:: remove(certified, m); remove(holds, m)
		:: has(stored, m) -> add(holds, m)
		fi;
done:		m = 0; receipts = 0
	}
	od
}
