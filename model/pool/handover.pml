/*
 * A former member's rules for a handover, with no help from the log: internal/node/handover.
 *
 * A member may be shown any list of members and any watermark, at any time. So this covers every fork,
 * and every lie of a node or the pool. One generation hands over, and two lists compete to succeed it.
 * The result for one generation is the assumption for the next: all earlier signatures lie under its watermark.
 *
 * The state is that of the 2f+1 honest members. The f liars sign everything, so f+1 honest partials make a signature,
 * and f+1 honest handovers make a certificate. ../recovery.pml shows two things that are assumed here: a generation
 * does not conflict with itself, and a limit that recovery allows covers the member's own partials.
 * With LATE_SHARES, members get shares of this generation long after it has ended.
 */
#include "common.h"

#ifndef F
#define F 1
#endif

/* Votes have targets from 1 to EPOCHS. */
#ifndef EPOCHS
#define EPOCHS 3
#endif

#define HONEST (2 * F + 1)

#ifdef FEW_HANDOVERS
#define HANDOVERS F
#else
#define HANDOVERS (F + 1)
#endif

#define NO_LIST 0
#define LISTS 2

/*
 * A mark is a watermark or a limit. A vote lies under a mark if the vote's source is no higher and its target is lower.
 * A vote lies over a mark if neither is lower. A mark with target 0 is no mark.
 */
typedef Mark {
	byte source;
	byte target
}

#define isSet(it) (it.target != 0)
#define covers(high, low) (high.source >= low.source && high.target >= low.target)

typedef Member {
	Mark partials; /* the lowest mark that its own partials lie under */
	Mark limit;
	byte list      /* the list that it has handed over to */
#ifdef LATE_SHARES
	; bool superseded
#endif
#ifdef CLOSING
	; bool closed
#endif
}

Member members[HONEST];
Mark own;                  /* this generation's watermark. Until it has one, the earlier generation signs on */
Mark signatures;           /* the lowest mark that this generation's signatures lie under */
Mark certified[LISTS + 1]; /* the watermark of a successor's certificate. Another certificate may replace it */

bool one_successor = true; /* Only one list gets a certificate. */
bool no_overlap = true;    /* All signatures of this and earlier generations lie under the successor's watermark. */

/* Scratch values, which are 0 between steps. */
byte m, i, successor, chosen, count;
Mark mark;
#define me members[m]

inline copy(to, from) {
	to.source = from.source;
	to.target = from.target
}

inline clear(it) {
	it.source = 0;
	it.target = 0
}

inline raise(it, to) {
	it.source = max(it.source, to.source);
	it.target = max(it.target, to.target)
}

inline pickMark() {
	select (i : 1 .. EPOCHS + 1);
	mark.target = i;
	select (i : 0 .. mark.target - 1);
	mark.source = i
}

inline pickMembers() {
	select (chosen : 1 .. only(HONEST) - 1);
	skip;
	d_step {
		for (m : 0 .. HONEST - 1) { count = count + has(chosen, m) }
		skip
	}
}

/* Any f+1 members sign a vote over their watermark. The variable `mark` is the lowest that the vote lies under. */
inline sign() {
	pickMark();
	require(mark.target > mark.source + 1 && mark.source >= own.source && mark.target > own.target);
	pickMembers();
	require(count == F + 1);
	for (m : 0 .. HONEST - 1) { require(!has(chosen, m) || !isSet(me.limit) || covers(me.limit, mark)) }
#if defined(LATE_SHARES) && !defined(SUPERSEDED_SIGNS)
	for (m : 0 .. HONEST - 1) { require(!has(chosen, m) || !me.superseded) }
#endif
#if defined(CLOSING) && !defined(CLOSED_SIGNS)
	for (m : 0 .. HONEST - 1) { require(!has(chosen, m) || !me.closed) }
#endif
	for (m : 0 .. HONEST - 1) {
		if
		:: has(chosen, m) -> raise(me.partials, mark)
		:: else
		fi
	}
	raise(signatures, mark)
}

/* The checks are the same with a share and without one. */
inline handOver() {
#if defined(CLOSING) && !defined(CLOSED_HANDS_OVER)
	require(!me.closed);
#endif
#ifndef SECOND_LIST
	require(me.list == NO_LIST || me.list == successor);
#endif
	if
	:: isSet(me.limit) ->
#ifndef UNDER_STORED_LIMIT
		require(covers(mark, me.limit));
#endif
#ifdef LIMIT_RISES
		copy(me.limit, mark);
#endif
#ifdef GOAL_LATER_WATERMARK
		goal(mark.target > me.limit.target && isSet(signatures));
#endif
		skip
	:: !isSet(me.limit) ->
#ifndef ANY_FIRST_LIMIT
		require(covers(mark, me.partials));
#endif
		copy(me.limit, mark)
#ifdef ANY_LIMIT_WITHOUT_SHARE
	:: true /* the member has no share at the moment, and so checks and stores nothing */
#endif
	fi;
	me.list = successor
}

/*
 * One member hands over, or enough members for a certificate. Nobody keeps a handover from step
 * to step. That loses nothing, since a member signs again whatever it has once signed.
 */
inline collect() {
	select (successor : 1 .. LISTS);
	pickMark();
	/* A member must have this generation's certificate, or be shown it, and stays over its watermark. */
#ifndef NO_FORMER_CERTIFICATE
	require(isSet(own));
#endif
#ifndef UNDER_FORMER_WATERMARK
	require(covers(mark, own));
#endif
	pickMembers();
	require(count == 1 || count == HANDOVERS);
	for (m : 0 .. HONEST - 1) {
		if
		:: has(chosen, m) -> handOver()
		:: else
		fi
	}
	require(count == HANDOVERS);
#ifdef MIXED_WATERMARKS
	/* The liars' handovers name a lower source than the honest ones, and the certificate takes that. */
	mark.source = own.source;
#endif
	copy(certified[successor], mark)
}

/* A later generation's certificate gives a member a limit, or lowers the one that it has. */
inline learnCertificate() {
	select (successor : 1 .. LISTS);
	require(isSet(certified[successor]));
	select (m : 0 .. HONEST - 1);
	if
	:: copy(mark, certified[successor]);
		me.list = (me.list == NO_LIST -> successor : me.list)
	/* The certificate is of a still later generation, and so does not name our successors. */
	:: pickMark();
		require(covers(mark, certified[successor]))
	fi;
	me.limit.source = (isSet(me.limit) -> min(me.limit.source, mark.source) : mark.source);
	me.limit.target = (isSet(me.limit) -> min(me.limit.target, mark.target) : mark.target)
}

#ifdef LATE_SHARES
/*
 * The log has two later generations, which may be made up, and a member's pending share of this one is certified.
 * Once a successor has a certificate, any number of members may have lost their limits by then.
 */
inline getSupersededShare() {
	require(isSet(own));
	select (m : 0 .. HONEST - 1);
	if
	:: isSet(certified[1]) || isSet(certified[2]) -> clear(me.limit)
	:: true
	fi;
#ifdef SUPERSEDED_BY_A_LIMIT
	if
	:: !isSet(me.limit) -> copy(me.limit, own)
	:: else
	fi;
#endif
	me.superseded = true
}
#endif

inline checkCertificates() {
	check(one_successor, !isSet(certified[1]) || !isSet(certified[2]));
	for (i : 1 .. LISTS) {
		check(no_overlap, !isSet(certified[i]) || isSet(own) && covers(certified[i], own));
		check(no_overlap, !isSet(certified[i]) || covers(certified[i], signatures))
	}
#ifdef GOAL_CERTIFICATE
	goal(own.source > 0 && isSet(signatures) && isSet(certified[2]));
#endif
}

/* A member that has a limit never reads its own partials again. Forgetting them merges states. */
inline forget() {
#if !defined(LIMIT_FORGOTTEN) && !defined(LATE_SHARES)
	for (m : 0 .. HONEST - 1) {
		if
		:: isSet(me.limit) -> clear(me.partials)
		:: else
		fi
	}
#endif
	skip
}

active proctype steps() {
	do
	:: atomic {
		if
		:: !isSet(own) -> pickMark(); copy(own, mark)
		:: isSet(own) -> sign()
		:: collect()
		:: learnCertificate()
#ifdef LATE_SHARES
		:: getSupersededShare()
#endif
#ifdef CLOSING
		/* Later generations close this one, at any time. */
		:: select (m : 0 .. HONEST - 1); me.closed = true; clear(me.limit); me.list = NO_LIST
#endif
#ifdef LIMIT_FORGOTTEN
		/* The limit went with a sharing or an erased share, or it was not synced. */
		:: select (m : 0 .. HONEST - 1); clear(me.limit)
#endif
#ifdef LIST_FORGOTTEN
		:: select (m : 0 .. HONEST - 1); me.list = NO_LIST
#endif
		fi;
done:		skip;
		d_step {
			checkCertificates();
			forget();
			sort(members);
			m = 0; i = 0; successor = 0; chosen = 0; count = 0; clear(mark)
		}
	}
	od
}
