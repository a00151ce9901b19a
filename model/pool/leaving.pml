/*
 * How a validator leaves: a stop, which gives its owner a history, and the erasure of a validator that is paid out.
 *
 * Four members hold one generation of an imported key. One of them may be faulty, in one of three ways: it lies, it
 * comes back from a backup without its limit, or its beacon node shows the validator as paid out. The pool's node may
 * always show that. A member may be shown a stop, or a move to other members, with any watermark.
 * ../recovery.pml shows what is assumed here: a limit that recovery allows covers a member's own partials, whatever its disk has lost.
 */
#include "common.h"

#ifndef EPOCHS
#define EPOCHS 2
#endif

#define MEMBERS 4
#define THRESHOLD 3

#ifdef FEW_HANDOVERS
#define HANDOVERS (THRESHOLD - 1)
#else
#define HANDOVERS THRESHOLD
#endif

/* What a generation is handed over to. */
#define UNDECIDED 0
#define NOBODY 1
#define OTHERS 2

/* What is wrong with the faulty member. */
#define NODE_LIES 0
#define LIES 1
#define RESTORED 2

/* A mark is as in handover.pml. One with target 0 is no mark. */
typedef Mark {
	byte source;
	byte target
}

#define isSet(it) (it.target != 0)
#define covers(high, low) (high.source >= low.source && high.target >= low.target)

typedef Member {
	Mark partials; /* the lowest mark that its own partials lie under */
	Mark limit;
	byte list;
	bool erased;
	bool faulty
}

Member members[MEMBERS];
byte fault;
bool ownerHasKey;    /* the keystore was not destroyed */
bool liveElsewhere;  /* the members' doppelganger check has found the key live, so they do not sign */
bool cleared;        /* that finding is forgotten */
bool stopMandated;
bool freeMandated;
bool paidOut;
Mark signatures;     /* the lowest mark that the pool's signatures lie under */
Mark certificate;    /* the watermark of a stop's certificate */
Mark history;        /* what the owner has imported into another client */
bool othersCertified;

bool no_overlap = true;   /* All that the pool ever signs lies under the owner's history. */
bool one_holder = true;   /* The owner has no history while other members sign, nor do members sign beside its client. */
bool key_survives = true; /* A member that is not faulty erases only if the owner can leave, or the stake is paid out. */

/* Scratch values, which are 0 between steps. */
byte m, i, successor, chosen, count;
Mark mark;
#define me members[m]
#define lies (me.faulty && fault == LIES)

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
	select (chosen : 1 .. only(MEMBERS) - 1);
	skip;
	d_step {
		for (m : 0 .. MEMBERS - 1) { count = count + has(chosen, m) }
		skip
	}
}

/* A threshold signs a vote. The variable `mark` is the lowest that the vote lies under. */
inline sign() {
	require(fault != NODE_LIES && (!liveElsewhere || cleared));
	pickMark();
	require(mark.target > mark.source + 1);
	pickMembers();
	require(count == THRESHOLD);
	for (m : 0 .. MEMBERS - 1) {
		require(!has(chosen, m) || lies || !me.erased && (!isSet(me.limit) || covers(me.limit, mark)))
	}
	for (m : 0 .. MEMBERS - 1) {
		if
		:: has(chosen, m) && !lies -> raise(me.partials, mark)
		:: else
		fi
	}
	check(one_holder, !liveElsewhere);
	raise(signatures, mark)
}

inline mandateStop() {
	require(fault != NODE_LIES);
#ifndef NO_OWNERS_PROOF
	require(ownerHasKey);
#endif
	stopMandated = true
}

inline handOver() {
	require(me.list == UNDECIDED || me.list == successor);
	if
	:: isSet(me.limit) -> require(covers(mark, me.limit))
	:: else ->
#ifndef ANY_FIRST_LIMIT
		require(covers(mark, me.partials));
#endif
		copy(me.limit, mark)
	fi;
#ifdef NO_MEMBERS_IS_NO_LIST
	me.list = (successor == NOBODY -> me.list : successor)
#else
	me.list = successor
#endif
}

/* One member hands over, or enough members for a certificate. */
inline collect() {
	require(fault != NODE_LIES);
	select (successor : NOBODY .. OTHERS);
	require(successor == NOBODY && stopMandated || successor == OTHERS && !liveElsewhere);
	pickMark();
	pickMembers();
	require(count == 1 || count == HANDOVERS);
	for (m : 0 .. MEMBERS - 1) {
		if
		:: has(chosen, m) && !lies -> handOver()
		:: else
		fi
	}
	require(count == HANDOVERS);
	if
	:: successor == NOBODY -> copy(certificate, mark)
	:: else -> othersCertified = true
	fi
}

inline export() {
#ifdef HISTORY_FROM_THE_LOG
	require(stopMandated);
	pickMark();
	copy(history, mark)
#else
	require(isSet(certificate));
	copy(history, certificate)
#endif
}

inline learnCertificate() {
	require(isSet(certificate));
	select (m : 0 .. MEMBERS - 1);
	require(!lies);
	me.limit.source = (isSet(me.limit) -> min(me.limit.source, certificate.source) : certificate.source);
	me.limit.target = (isSet(me.limit) -> min(me.limit.target, certificate.target) : certificate.target);
	me.list = (me.list == UNDECIDED -> NOBODY : me.list);
#ifdef STOP_CLEARS_THE_CHECK
	cleared = true
#endif
}

#define ownNodeSaysPaidOut (paidOut || me.faulty && fault == NODE_LIES)

#if defined(ERASE_ON_THE_MANDATE)
#define mayEraseFreed freeMandated
#elif defined(ERASE_ON_THE_NODE)
#define mayEraseFreed (ownNodeSaysPaidOut || fault == NODE_LIES) /* the members share that node */
#else
#define mayEraseFreed (freeMandated && ownNodeSaysPaidOut)
#endif

#ifdef ERASE_ON_THE_HANDOVER
#define mayEraseStopped (me.list == NOBODY)
#else
#define mayEraseStopped (isSet(certificate) && isSet(me.limit))
#endif

inline erase() {
	select (m : 0 .. MEMBERS - 1);
	require(!lies && (mayEraseFreed || mayEraseStopped));
	check(key_survives, me.faulty || paidOut || ownerHasKey && isSet(certificate));
	me.erased = true
}

/* The backup is from before the stop, so the share is back too. */
inline restore() {
	select (m : 0 .. MEMBERS - 1);
	require(me.faulty && fault == RESTORED);
#ifdef GOAL_RESTORED_AFTER_THE_STOP
	goal(me.erased && isSet(history) && isSet(signatures));
#endif
	clear(me.limit);
	me.list = UNDECIDED;
	me.erased = false
}

active proctype steps() {
	atomic {
		select (i : NODE_LIES .. RESTORED);
		fault = i;
		select (i : 0 .. 2);
		ownerHasKey = i > 0;
		liveElsewhere = i == 2;
		members[0].faulty = true;
#ifdef TWO_FAULTY
		members[1].faulty = true;
#endif
		i = 0
	}
	do
	:: atomic {
		if
		:: sign()
		:: mandateStop()
		:: collect()
		:: export()
		:: learnCertificate()
		:: erase()
		:: restore()
		/* An erasure only keeps a member from signing. So a freeing need not be tried together with a stop. */
		:: fault == NODE_LIES -> freeMandated = true /* the guardian may be wrong, or a thief */
		:: fault == NODE_LIES -> paidOut = true
		fi;
done:		skip;
		d_step {
			check(no_overlap, !isSet(history) || covers(history, signatures));
			check(one_holder, !isSet(history) || !othersCertified);
			/* A member that keeps its limit never reads its own partials again. Forgetting them merges states. */
			for (m : 0 .. MEMBERS - 1) {
				if
				:: isSet(me.limit) && !me.faulty -> clear(me.partials)
				:: else
				fi
			}
			sort(members);
			m = 0; i = 0; successor = 0; chosen = 0; count = 0; clear(mark)
		}
	}
	od
}
