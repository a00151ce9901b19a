/*
 * When an old share stops, once its member is told of a later generation: internal/keys/sharedb/ending.go.
 *
 * One generation has three honest members and a liar, so two honest members make a signature or a certificate.
 * Any number of members lose their limits, or their shares too, at any time. A member that has lost its limit signs
 * nothing until it is told: ../chainlog shows that. A teller picks any certificate that exists.
 * The successor may be from before a pool's migration. It may then have been dealt twice, or dropped by a takeover.
 * A watermark is an epoch here. handover.pml has the sources, and shows why no lower limit may be stored.
 */
#include "common.h"

#ifndef EPOCHS
#define EPOCHS 3
#endif

#define HONEST 3
#define isCertified(t) (has(members[0].promised, t) + has(members[1].promised, t) + has(members[2].promised, t) >= 2)

typedef Member {
	byte promised; /* each watermark at which any image of it has handed over */
	byte limit;    /* 0 until one is stored */
	bool superseded;
	bool shareless;
	bool untold;  /* it is back from an old disk, and has not been told since */
	bool inDoubt  /* it has handed over while untold. So it has the log, and that puts it in doubt */
}

Member members[HONEST];
byte epoch = 1;
byte signedIn; /* the last epoch in which the generation has signed */
byte later;    /* the watermark of a certificate of the generation after the next */

/* What the log has of the next generation. */
byte first, latest;
bool dealtAgain, takenOver;

bool no_overlap = true;       /* The generation signs in no epoch in which a successor can. */
bool no_needless_stop = true; /* With one watermark, no certificate stops a member that has the log before it. */

/* Scratch values, which are 0 between steps. */
byte m, t, known, signers;
bool hasLog, atOnce;
#define me members[m]

#ifdef TAKEOVER_IGNORED
#define firstEpoch first
#else
#define firstEpoch (takenOver -> 0 : first)
#endif

inline storeLimit(to) { me.limit = (me.limit == 0 -> to : min(me.limit, to)) }

inline logWatermark() {
	require(latest <= epoch);
	if
	:: first != 0 -> dealtAgain = true
	:: true
	fi;
	latest = epoch + 1;
	first = (first == 0 -> latest : first)
}

inline handOver() {
	require(first != 0 && (latest > epoch || me.limit != 0 && me.limit <= latest));
	storeLimit(latest);
	add(me.promised, latest);
#ifdef DOUBT_ENDS_WHEN_TOLD
	skip
#else
	me.inDoubt = me.inDoubt || me.untold
#endif
}

inline tellOfTheNext() {
	select (t : 2 .. EPOCHS + 1);
	require(isCertified(t));
	if
	:: first != 0 && first <= t -> hasLog = true
	:: true
	fi;
#ifdef TRUSTED_WITHOUT_A_LOG
	known = (hasLog -> firstEpoch : t);
#else
	known = (hasLog -> firstEpoch : 0);
#endif
#if defined(ALWAYS_AT_ONCE)
	atOnce = true;
#elif !defined(ANY_WATERMARK_IS_THE_FIRST)
	atOnce = (me.limit == 0 -> known < t : hasLog && dealtAgain && known < me.limit);
#endif
	check(no_needless_stop, !atOnce || !hasLog || takenOver || first != latest);
	me.superseded = me.superseded || atOnce;
	storeLimit(t);
	me.untold = false
}

inline tellOfALaterOne() {
	require(later != 0);
#ifndef LATER_WATERMARK_IS_THE_LIMIT
	me.superseded = true;
#endif
	storeLimit(later);
	me.untold = false
}

/* The generation is dealt again, or a pending share gets its certificate. The log has all that came before. */
inline getShare() {
	require(me.shareless && (first != 0 || latest == 0));
	me.shareless = false;
#if defined(FRESH_SHARE_SIGNS)
	me.superseded = later != 0;
#elif defined(ANY_LIMIT_COVERS_A_FRESH_SHARE)
	me.superseded = later != 0 || first != 0 && me.limit == 0;
#else
	me.superseded = later != 0 || first != 0 && (me.limit == 0 || me.limit > firstEpoch);
#endif
	me.untold = false;
	me.inDoubt = false
}

inline restore() {
	me.limit = 0;
	me.superseded = false;
	me.inDoubt = false;
	me.untold = true;
	if
	:: me.shareless = true
	:: me.shareless = false
	fi
}

inline sign() {
	for (m : 0 .. HONEST - 1) {
		if
		:: !me.shareless && !me.untold && !me.inDoubt && !me.superseded && (me.limit == 0 || epoch < me.limit) ->
			signers++
		:: else
		fi
	}
	signedIn = (signers >= 2 -> epoch : signedIn);
	for (t : 2 .. EPOCHS + 1) { check(no_overlap, !isCertified(t) || signedIn < t) }
	skip
}

/* A member that cannot sign before it is restored, or gets a share, need not say why. That merges states. */
inline forget() {
	for (m : 0 .. HONEST - 1) {
		me.superseded = !me.shareless && (me.superseded || me.inDoubt);
		me.untold = me.untold && !me.shareless && !me.superseded;
		me.inDoubt = false
	}
	skip
}

active proctype steps() {
	do
	:: atomic {
		select (m : 0 .. HONEST - 1);
		if
		:: m == 0 && epoch < EPOCHS -> epoch++
		:: m == 0 -> logWatermark()
		:: m == 0 -> takenOver = true; first = 0; dealtAgain = false
		:: m == 0 && later == 0 -> select (t : 2 .. EPOCHS); require(t <= epoch && isCertified(t)); later = epoch + 1
		:: handOver()
		:: tellOfTheNext()
		:: tellOfALaterOne()
		:: getShare()
		:: restore()
		fi;
done:		skip;
		d_step {
			sign();
			forget();
			sort(members);
			m = 0; t = 0; known = 0; signers = 0; hasLog = false; atOnce = false
		}
	}
	od
}
