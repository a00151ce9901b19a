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
	byte list;    /* the committee that it has handed over to, or OLD for none */
	bool asked    /* it has signed the handover that the pool is collecting */
}

typedef Committee {
	Member members[HONEST]
}

Committee committees[FIRST + 1];
#define oldMembers committees[OLD].members
#define firstMembers committees[FIRST].members

Mark signedUnder[FIRST + 1]; /* the lowest mark that a committee's signatures lie under */
Mark certified[NEXT + 1];    /* the watermark of a committee's certificate. A later certificate may replace it */

/* The pool collects one handover at a time. That loses nothing: a member signs again whatever it has once signed. */
byte wantedFor;
Mark wanted;

bool one_successor = true; /* Only one list of generation 1 gets a certificate. */
bool no_overlap = true;    /* Each signature lies under the watermark of every later generation's certificate. */

/* Scratch values, which are 0 between steps. */
byte m, i, committee, signers, count;
Mark mark;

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

/* Any f+1 members sign a vote. The variable mark is the lowest mark that the vote lies under. */
#define signer committees[committee].members[i]
inline sign() {
	pickMark();
	require(mark.target > mark.source + 1);
	require(mark.source >= certified[committee].source && mark.target > certified[committee].target);
	select (signers : 1 .. only(HONEST) - 1);
	for (i : 0 .. HONEST - 1) {
		count = count + has(signers, i);
		require(!has(signers, i) || !isSet(signer.limit) || covers(signer.limit, mark))
	}
	require(count == F + 1);
	for (i : 0 .. HONEST - 1) {
		if
		:: has(signers, i) -> raise(signer.backed, mark)
		:: else
		fi
	}
	raise(signedUnder[committee], mark)
}

inline beginCollecting() {
	select (wantedFor : FIRST .. LAST);
	pickMark();
	copy(wanted, mark);
	for (i : 0 .. HONEST - 1) {
		oldMembers[i].asked = false;
		firstMembers[i].asked = false
	}
	skip
}

/* The checks are the same with a share and without one. */
inline handOver(member) {
#ifndef SECOND_LIST
	require(member.list == OLD || member.list == wantedFor);
#endif
	if
	:: isSet(member.limit) ->
#ifndef UNDER_STORED_LIMIT
		require(covers(wanted, member.limit));
#endif
#ifdef LIMIT_RISES
		copy(member.limit, wanted);
#endif
#ifdef GOAL_LATER_WATERMARK
		goal(wanted.target > member.limit.target && isSet(member.backed));
#endif
		skip
	:: else ->
#ifndef NO_RULE_6
		require(covers(wanted, member.backed));
#endif
		copy(member.limit, wanted)
#ifdef ANY_LIMIT_WITHOUT_SHARE
	:: true /* the member has no share at the moment, and so checks and stores nothing */
#endif
	fi;
	member.list = wantedFor;
	member.asked = true
}

/* A member of generation 1 must be shown that generation's certificate, and stays over its watermark. */
inline handOverAgain() {
#ifndef NO_FORMER_CERTIFICATE
	require(isSet(certified[FIRST]));
#endif
#ifndef UNDER_FORMER_WATERMARK
	require(covers(wanted, certified[FIRST]));
#endif
	handOver(firstMembers[m])
}

inline certify() {
	for (i : 0 .. HONEST - 1) { count = count + oldMembers[i].asked + firstMembers[i].asked }
	require(count >= HANDOVERS);
#ifdef MIXED_WATERMARKS
	/* The liars' handovers name a lower watermark than the honest ones, and the certificate takes that. */
	wanted.source = 0;
#endif
	copy(certified[wantedFor], wanted)
}

/* A member that missed the handover takes its limit from the certificate. */
inline learnCertificate(member) {
	require(isSet(certified[committee]) && !isSet(member.limit));
	copy(member.limit, certified[committee]);
	member.list = committee
}

inline checkCertificates() {
	check(one_successor, !isSet(certified[FIRST]) || !isSet(certified[RIVAL]));
	for (i : FIRST .. NEXT) { check(no_overlap, !isSet(certified[i]) || covers(certified[i], signedUnder[OLD])) }
	check(no_overlap, !isSet(certified[NEXT]) || covers(certified[NEXT], signedUnder[FIRST]));
#ifdef GOAL_THREE_GENERATIONS
	goal(isSet(signedUnder[OLD]) && isSet(signedUnder[FIRST]) && isSet(certified[NEXT]));
#endif
}

active proctype steps() {
	do
	:: atomic {
		select (m : 0 .. HONEST - 1);
		if
		:: m == 0 -> committee = OLD; sign()
		:: m == 0 -> beginCollecting()
		:: m == 0 -> certify()
		:: wantedFor == FIRST || wantedFor == RIVAL -> handOver(oldMembers[m])
		:: select (committee : FIRST .. RIVAL); learnCertificate(oldMembers[m])
#ifdef TWO_HANDOVERS
		:: m == 0 && isSet(certified[FIRST]) -> committee = FIRST; sign()
		:: wantedFor == NEXT -> handOverAgain()
		:: committee = NEXT; learnCertificate(firstMembers[m])
#endif
#ifdef LIMIT_FORGOTTEN
		/* The limit went with a sharing, an erased share or a dropped entry, or it was not synced. */
		:: clear(oldMembers[m].limit)
#endif
#ifdef LIST_FORGOTTEN
		:: oldMembers[m].list = OLD
#endif
		fi;
		skip;
		d_step {
			checkCertificates();
			sort(oldMembers);
			sort(firstMembers)
		}
done:		m = 0; i = 0; committee = 0; signers = 0; count = 0; clear(mark)
	}
	od
}
