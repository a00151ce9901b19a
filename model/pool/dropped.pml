/*
 * What goes on after a takeover: "Dropped entries" in internal/keys/poollog/doc.go, and internal/pool/coordinator/gate.go.
 *
 * One key is imported to list A or to list B, and may be stopped. B has an operator that must first be admitted, and
 * that may be barred. A thief has the hot key: it replays any mandate, and has any open move dealt. The guardian signs
 * what the commands draft. The commands see each dropped entry, and each entry that was only prepared.
 * The thief may also have the guardian sign a stop, with the proof of any earlier one. A witness may know no dropped entry.
 */
#include "common.h"

#ifndef MANDATES
#define MANDATES 4
#endif
#define TAKEOVERS 2

/* The orders. The first three are moves. */
#define A 1
#define B 2
#define STOP 3
#define WITHDRAW 4
#define BAR 5

typedef Log {
	byte last;     /* what the next mandate must name: 0, a mandate from 1, or a takeover from MANDATES+1 */
	byte chain;    /* the takeover that began the chain of mandates, or 0 */
	byte spent;    /* the set of the proofs that its stops have used */
	byte open;     /* the mandate whose move is open, or 0 */
	byte list;     /* the members of the import, or 0 */
	bool stopped;
	bool admitted;
	bool barred;
	bool newGuardian
}

typedef Mandate {
	byte previous;
	byte order;
	byte proof; /* of a stop: the mandate for which the owner had made it */
	byte chain; /* that a proof names */
	bool ended /* a decided entry, dropped or not, has withdrawn or replaced its move */
}

Log log, kept; /* the next takeover keeps the second */
Mandate mandates[MANDATES + 1];
byte signedMandates, takeovers;

byte decided;      /* the set of the moves that any branch has a sharing for. Their members may have acted */
byte byOldGuardian; /* those of them that the first guardian had ordered */
bool everBarred;
byte prepared;     /* the mandate of a move whose sharing was only prepared, or 0 */
bool rivalled;     /* another entry was decided in that one's place */
bool preparedIsDropped;

bool one_committee = true;       /* The key is never imported to both lists. */
bool withdrawal_holds = true;    /* A move that was ended is dealt only if the owner orders it anew. */
bool eviction_holds = true;      /* After a bar, no command drafts a move to B but the one that B had a sharing for. */
bool only_mandated_lists = true; /* What comes back had been ordered by a guardian. */
bool proof_serves_once = true;   /* No stop opens by an old proof, unless some branch has decided a stop's sharing. */
bool never_stuck = true;         /* Each dropped sharing can come back, once its members are admitted and not barred. */

/* Scratch values, which are 0 between steps. */
byte m, order, proof, i;
bool found;

#define copy(to, from) to.last = from.last; to.chain = from.chain; to.spent = from.spent; \
	to.open = from.open; to.list = from.list; to.stopped = from.stopped; \
	to.admitted = from.admitted; to.barred = from.barred; to.newGuardian = from.newGuardian

#define isLogged(move) (move == STOP -> log.stopped : log.list == move)
#define isDropped(move) (has(decided, move) && !isLogged(move))
#define mayGainSeats (log.admitted && !log.barred)
#define fits(o) (o == WITHDRAW -> log.open != 0 : (o == BAR -> log.admitted && !log.barred : \
	(o == STOP -> log.list != 0 && !log.stopped : log.list == 0 && (o == A || mayGainSeats))))

#ifdef PREPARES_ARE_A_LOCK
#define lockCounts (preparedIsDropped)
#else
#define lockCounts (preparedIsDropped && !rivalled)
#endif
#define isLock(move) (lockCounts && mandates[prepared].order == move && !isLogged(move))

#ifdef ONLY_WHAT_FITS_BLOCKS
#define blocks(move) (isDropped(move) && fits(move))
#else
#define blocks(move) isDropped(move)
#endif

#ifdef EVICTIONS_BLOCK_NOTHING
#define barIsOwed false
#else
#define barIsOwed (everBarred && log.admitted && !log.barred)
#endif

#ifdef ONLY_THE_SAME_GUARDIAN
#define guardianMaySign(move) (!log.newGuardian || !has(byOldGuardian, move))
#else
#define guardianMaySign(move) true
#endif

inline decideEntry() {
	rivalled = rivalled || prepared != 0 && !preparedIsDropped
}

inline append() {
	decideEntry();
	log.last = m;
	if
	:: mandates[m].order == STOP -> add(log.spent, mandates[m].proof)
	:: else
	fi;
	if
	:: mandates[m].order == BAR -> log.barred = true; everBarred = true
	:: else ->
		mandates[log.open].ended = log.open != 0;
		log.open = (mandates[m].order == WITHDRAW -> 0 : m)
	fi
}

inline signAndAppend() {
	require(signedMandates < MANDATES && fits(order));
	signedMandates++;
	m = signedMandates;
	mandates[m].previous = log.last;
	mandates[m].order = order;
	mandates[m].proof = (order != STOP -> 0 : (proof == 0 -> m : proof));
	mandates[m].chain = (order == STOP -> log.chain : 0);
	append()
}

/* An ordinary command. */
inline command() {
	require(order > STOP || !blocks(A) && !blocks(B) && !blocks(STOP) && !barIsOwed);
	signAndAppend();
	check(eviction_holds, order != B || !everBarred)
}

/* `pool apply --dropped` has the guardian order one move again. */
inline bringBack() {
	require(order <= STOP && takeovers > 0);
	check(never_stuck, !isDropped(order) || guardianMaySign(order));
#ifndef STORE_UNCHECKED
	require(isDropped(order) || isLock(order));
#endif
	require(guardianMaySign(order) && fits(order));
	for (i : 1 .. MANDATES) { found = found || mandates[i].order == order }
	check(only_mandated_lists, found);
	check(withdrawal_holds, isDropped(order) || !isLock(order) || !mandates[prepared].ended);
	/* A lock holds the key too, but yields to a decided list. */
	require(isDropped(order) || !isDropped(A) && !isDropped(B));
#ifdef GOAL_BACK_AFTER_A_BAR
	goal(order == B && everBarred && log.newGuardian);
#endif
	signAndAppend()
}

/* A stop with the proof of an earlier mandate. Its witnesses take one of another chain only beside its dropped sharing. */
inline reuseProof() {
	require(proof <= signedMandates && mandates[proof].proof == proof && !has(log.spent, proof));
#ifndef ANY_CHAINS_PROOF
	require(mandates[proof].chain == log.chain || has(decided, STOP));
#endif
	order = STOP;
	signAndAppend();
	check(proof_serves_once, has(decided, STOP))
}

inline deal() {
	require(log.open != 0);
	order = mandates[log.open].order;
	check(withdrawal_holds, !mandates[log.open].ended);
	decideEntry();
	add(decided, order);
	if
	:: !log.newGuardian -> add(byOldGuardian, order)
	:: else
	fi;
	check(one_committee, !has(decided, A) || !has(decided, B));
	log.stopped = order == STOP;
	log.list = (order == STOP -> log.list : order);
	log.open = 0
}

inline takeOver() {
	require(takeovers < TAKEOVERS);
	takeovers++;
	preparedIsDropped = prepared != 0;
	copy(log, kept);
	log.chain = takeovers;
	log.spent = log.spent & ~(1 << mandates[log.open].proof);
#ifndef CHAIN_GOES_ON
	log.last = MANDATES + takeovers;
#endif
#ifndef MOVES_STAY_OPEN
	log.open = 0
#endif
}

active proctype steps() {
	do
	:: atomic {
		if
		:: select (order : A .. BAR); command()
		:: select (order : A .. STOP); bringBack()
		:: select (m : 1 .. MANDATES);
			require(m <= signedMandates && mandates[m].previous == log.last && fits(mandates[m].order));
			append()
		:: select (proof : 1 .. MANDATES); reuseProof()
		:: deal()
		:: prepared == 0 -> prepared = log.open
		:: !log.admitted -> decideEntry(); log.admitted = true
		:: !log.newGuardian -> decideEntry(); log.newGuardian = true
		:: copy(kept, log)
		:: takeOver()
		fi;
done:		m = 0; order = 0; proof = 0; i = 0; found = false
	}
	od
}
