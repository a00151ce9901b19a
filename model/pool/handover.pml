/*
 * A former member's rules for a handover, with no help from the log.
 *
 * A member may be shown any list of members and any watermark, at any time. So this covers every fork, every takeover
 * and every lie of the witnesses or the pool. Generation 0 hands over to generation 1, for which two lists compete.
 * With TWO_HANDOVERS the members of the first list hand over to generation 2 in their turn.
 *
 * The state is that of the 2f+1 honest members of a generation. The f liars sign everything, so f+1 honest partials
 * make a signature, and f+1 honest handovers a certificate. ../recovery.pml shows two things that are assumed here:
 * a generation does not conflict with itself, and a limit that passes its rule 6 covers what the member has backed.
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

/* The committees. FIRST and RIVAL are the two lists of generation 1. */
#define OLD 0
#define FIRST 1
#define RIVAL 2
#define NEXT 3

#ifdef TWO_HANDOVERS
#define LAST NEXT
#else
#define LAST RIVAL
#endif

/*
 * A mark splits all votes. A vote lies under it if its source is no higher and its target is lower.
 * A vote lies over it if neither is lower. A mark with target 0 is no mark.
 */
typedef Mark {
	byte source;
	byte target
}

#define isSet(mark) (mark.target != 0)
#define covers(high, low) (high.source >= low.source && high.target >= low.target)

typedef Member {
	Mark backed;  /* the lowest mark that its own partials lie under. Rule 6 allows no lower limit */
	Mark limit;
	byte list     /* the committee that it has handed over to, or OLD for none */
}

typedef Committee {
	Member members[HONEST]
}

Committee committees[FIRST + 1];
#define oldMembers committees[OLD].members
#define firstMembers committees[FIRST].members

Mark signedUnder[FIRST + 1]; /* the lowest mark that a committee's signatures lie under */
Mark certified[NEXT + 1];    /* the watermark of a committee's certificate. A later certificate may replace it */

bool one_successor = true; /* Only one list of generation 1 gets a certificate. */
bool no_overlap = true;    /* Each signature lies under the watermark of every later generation's certificate. */

/* Scratch values, which are 0 between steps. */
byte m, i, committee, signers, count, wantedFor;
Mark mark;
#define me committees[committee].members[m]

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

inline pickSigners() {
	select (signers : 1 .. only(HONEST) - 1);
	d_step {
		for (i : 0 .. HONEST - 1) { count = count + has(signers, i) }
		skip
	}
}

/* Any f+1 members sign a vote. The variable mark is the lowest mark that the vote lies under. */
#define signer committees[committee].members[i]
inline sign() {
	pickMark();
	require(mark.target > mark.source + 1);
	require(mark.source >= certified[committee].source && mark.target > certified[committee].target);
	pickSigners();
	require(count == F + 1);
	for (i : 0 .. HONEST - 1) { require(!has(signers, i) || !isSet(signer.limit) || covers(signer.limit, mark)) }
	for (i : 0 .. HONEST - 1) {
		if
		:: has(signers, i) -> raise(signer.backed, mark)
		:: else
		fi
	}
	raise(signedUnder[committee], mark)
}

/* The checks are the same with a share and without one. */
inline handOver() {
#ifndef SECOND_LIST
	require(me.list == OLD || me.list == wantedFor);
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
		goal(mark.target > me.limit.target && isSet(me.backed));
#endif
		skip
	:: else ->
#ifndef NO_RULE_6
		require(covers(mark, me.backed));
#endif
		copy(me.limit, mark)
#ifdef ANY_LIMIT_WITHOUT_SHARE
	:: true /* the member has no share at the moment, and so checks and stores nothing */
#endif
	fi;
	me.list = wantedFor
}

/*
 * The pool asks some members for one handover. It keeps no handover from step to step. That loses nothing, since a member
 * signs again whatever it has once signed.
 */
inline collect() {
	select (wantedFor : FIRST .. LAST);
	committee = (wantedFor == NEXT -> FIRST : OLD);
	pickMark();
	/* A member must be shown the certificate of the generation that is to end, and stays over its watermark. */
#ifndef NO_FORMER_CERTIFICATE
	require(committee == OLD || isSet(certified[FIRST]));
#endif
#ifndef UNDER_FORMER_WATERMARK
	require(covers(mark, certified[committee]));
#endif
	pickSigners();
	require(count == 1 || count == HANDOVERS);
	for (m : 0 .. HONEST - 1) {
		if
		:: has(signers, m) -> handOver()
		:: else
		fi
	}
	require(count == HANDOVERS);
#ifdef MIXED_WATERMARKS
	/* The liars' handovers name a lower watermark than the honest ones, and the certificate takes that. */
	mark.source = 0;
#endif
	copy(certified[wantedFor], mark)
}

/* A later generation's certificate gives a member a limit, or lowers the one that it has. */
inline learnCertificate() {
	select (m : 0 .. HONEST - 1);
	select (i : committee + 1 .. LAST);
	require(isSet(certified[i]) && !(committee == FIRST && i == RIVAL));
	me.limit.source = (isSet(me.limit) -> min(me.limit.source, certified[i].source) : certified[i].source);
	me.limit.target = (isSet(me.limit) -> min(me.limit.target, certified[i].target) : certified[i].target);
	/* A certificate of generation 2 does not tell generation 0 who its successors were. */
	me.list = (me.list != OLD || committee == OLD && i == NEXT -> me.list : i)
}

inline checkCertificates() {
	check(one_successor, !isSet(certified[FIRST]) || !isSet(certified[RIVAL]));
	for (i : FIRST .. NEXT) { check(no_overlap, !isSet(certified[i]) || covers(certified[i], signedUnder[OLD])) }
	check(no_overlap, !isSet(certified[NEXT]) || covers(certified[NEXT], signedUnder[FIRST]));
#ifdef GOAL_THREE_GENERATIONS
	goal(isSet(signedUnder[OLD]) && isSet(signedUnder[FIRST]) && isSet(certified[NEXT]));
#endif
}

/* A member that has a limit never reads its own partials again. Forgetting them merges states. */
inline forget() {
#if !defined(LIMIT_FORGOTTEN) && !defined(GOAL_LATER_WATERMARK)
	for (committee : OLD .. FIRST) {
		for (m : 0 .. HONEST - 1) {
			if
			:: isSet(me.limit) -> clear(me.backed)
			:: else
			fi
		}
	}
#endif
	skip
}

active proctype steps() {
	do
	:: atomic {
		if
		:: collect()
		:: committee = OLD; sign()
		:: committee = OLD; learnCertificate()
#ifdef TWO_HANDOVERS
		:: isSet(certified[FIRST]) -> committee = FIRST; sign()
		:: committee = FIRST; learnCertificate()
#endif
#ifdef LIMIT_FORGOTTEN
		/* The limit went with a sharing, an erased share or a dropped entry, or it was not synced. */
		:: select (m : 0 .. HONEST - 1); clear(me.limit)
#endif
#ifdef LIST_FORGOTTEN
		:: select (m : 0 .. HONEST - 1); me.list = OLD
#endif
		fi;
		skip;
		d_step {
			checkCertificates();
			forget();
			sort(oldMembers);
			sort(firstMembers)
		}
done:		m = 0; i = 0; committee = 0; signers = 0; count = 0; wantedFor = 0; clear(mark)
	}
	od
}
