/*
 * Which watermarks of an imported key count as its history.
 *
 * The log has the owner's watermarks and a thief's. A command knows only the log and what it has dropped: the store and all members may be back
 * from any earlier time, or silent, or lying. So it may have any one certificate that was ever made, and no other.
 * A watermark is one number here, and the key has one sharing.
 */
#include "common.h"

#define ROOM 4  /* watermarks in the log */
#define FAR 3   /* no import begins this late */

typedef Logged {
	byte watermark;
	bool proved;
	bool owners; /* no rule may look at this */
	bool disowned
}

Logged list[ROOM], dropped;
byte length;
bool hasDropped, takenOver;
bool unheard;    /* the witnesses from before the takeover are away, so an import may not see what it has dropped */
bool hasProofs;  /* the log has an entry that earlier builds cannot read, for any key */
bool allProved;  /* and had it before any takeover */
bool upgraded;   /* every operator runs a build that reads proofs */
byte certified;  /* the set of watermarks that have a certificate */

bool history_kept = true;    /* No import frees a member to sign under an owner's watermark, logged or dropped. */
bool moves_keep_it = true;   /* In a pool that has proved from the start, nor does a resharing or a stop. */
bool orders_keep_it = true;  /* In any pool, nor does one that a command orders, unless a person overrules the log. */
bool votes_keep_it = true;   /* In a pool that has proved from the start, a check that has ended frees nobody of the log's. */
bool fuller_is_proved = true; /* Among upgraded operators, whoever is silent, an import with more history proves it. */
bool thief_overruled = true; /* In a pool that has proved from the start, no thief's watermark counts. */
bool all_can_read = true;    /* The log has no proof while an operator runs an earlier build. */

/* Scratch values, which are 0 between steps. */
byte w, i, counted, truth;
bool blind;

inline append(mark, isProved, isOwners) {
	require(length < ROOM);
	list[length].watermark = mark;
	list[length].proved = isProved;
	list[length].owners = isOwners;
#ifdef UNPROVED_NEVER_COUNTS
	list[length].disowned = !(isProved);
#else
	list[length].disowned = !(isProved) && (allProved || list[0].proved);
#endif
	hasProofs = hasProofs || isProved;
#ifdef PROOFS_AFTER_TAKEOVER
	allProved = hasProofs;
#else
	allProved = allProved || hasProofs && !takenOver;
#endif
	length++
}

inline readLog() {
	for (i : 0 .. ROOM - 1) {
		if
#ifdef ONLY_WHAT_IS_SHOWN
		:: false
#elif defined(EVERY_ONE_COUNTS)
		:: list[i].watermark < FAR -> counted = max(counted, list[i].watermark)
#else
		:: list[i].proved || !list[i].disowned && list[i].watermark < FAR -> counted = max(counted, list[i].watermark)
#endif
		:: else
		fi;
		truth = (list[i].owners -> max(truth, list[i].watermark) : truth)
	}
	/* The log may never have room for it again. */
#ifndef DROPPED_IS_FORGOTTEN
	if
	:: !blind && (dropped.proved || !allProved && !list[0].proved && dropped.watermark < FAR) ->
		counted = max(counted, dropped.watermark)
	:: else
	fi;
#endif
	truth = (dropped.owners -> max(truth, dropped.watermark) : truth);
	check(thief_overruled, !list[0].proved || counted <= truth)
}

#ifdef PROVE_AT_ONCE
#define proves true
#elif defined(PROVE_ONLY_IF_ALL_ANSWER)
#define proves (upgraded && w == 1)
#else
#define proves (hasProofs || upgraded && w == 1) /* the second part stands for all operators answering, or not */
#endif

/* An earlier import lacks the history w. Operators beyond a threshold may then be shut out of the log. */
#ifdef FULLER_WAITS_FOR_ALL
#define mustProve false
#else
#define mustProve (upgraded && length > 0 && list[0].watermark < w)
#endif

active proctype steps() {
	do
	:: atomic {
		select (w : 1 .. FAR);
		if
		:: upgraded = true
		:: unheard = takenOver && !unheard
		/* The owner imports with the history w. The certificate may follow, or not. */
		:: require(w < FAR);
#ifndef UNSEEN_IS_IGNORED
			require(!unheard);
#endif
			blind = unheard;
			readLog();
			if
#ifdef THIEFS_COPY_WILL_DO
			:: length > 0 && list[length - 1].watermark == max(counted, w) -> list[length - 1].owners = true
#else
			:: length > 0 && list[length - 1].watermark == counted && counted >= w -> list[length - 1].owners = true
#endif
			:: counted = max(counted, w); append(counted, (proves || mustProve), true)
			fi;
			counted = max(counted, w);
#ifndef UNPROVED_WILL_DO
			if
			:: mustProve && !list[length - 1].proved -> append(counted, true, true)
			:: else
			fi;
#endif
			check(fuller_is_proved, !upgraded || list[0].watermark >= w || list[length - 1].proved);
			check(history_kept, counted >= truth);
			if :: add(certified, counted) :: skip fi
		/* The owner's last word on the certificate w frees its members of all that the log has. */
		:: require(has(certified, w));
			readLog();
			require(w >= counted);
			check(history_kept, w >= truth);
#ifdef GOAL_LAST_WORD
			goal(list[1].disowned && list[1].watermark > w && list[1].watermark < FAR);
#endif
		/* A member hands over at the watermark w. Its own certificate may be the first. */
		:: require(has(certified, 1) || has(certified, w));
			readLog();
#ifndef HANDOVER_BY_CERTIFICATE
			for (i : 0 .. ROOM - 1) { w = (list[i].proved && list[i].watermark > w -> 0 : w) } /* 0 is a refusal */
			w = (dropped.proved && dropped.watermark > w -> 0 : w); /* the gate has ordered no move */
#endif
			check(moves_keep_it, w == 0 || !list[0].proved || w >= truth)
		/* A member has ended its check of the certificate w, at any time, and signs once it has the log. */
		:: require(has(certified, w) && !hasDropped);
			readLog();
#ifndef SIGNS_BY_CERTIFICATE
			for (i : 0 .. ROOM - 1) { w = (list[i].proved -> max(w, list[i].watermark) : w) }
#endif
			check(votes_keep_it, !list[0].proved || w >= truth)
		/* A command orders a resharing or a stop that would start at the watermark w. */
		:: readLog();
#ifndef ORDERS_NEED_A_PROOF
			require(w >= counted);
#else
			for (i : 0 .. ROOM - 1) { w = (list[i].proved && list[i].watermark > w -> 0 : w) }
			require(w > 0 && !(dropped.proved && dropped.watermark > w));
#endif
			check(orders_keep_it, w >= truth)
		/* A command of an earlier build. What it overrules is not this model's matter, but its watermark must count. */
		::
#ifndef EARLIER_BUILDS_READ_PROOFS
			require(!hasProofs);
#endif
			require(w < FAR);
			append(w, false, true);
			add(certified, w)
		:: append(w, false, false) /* the thief */
		/* Another key's import. */
		:: require(proves);
			hasProofs = true;
			allProved = allProved || !takenOver
		/* A takeover drops the last watermark, with or without the other key's proofs. */
		:: require(length > 1 && !hasDropped);
			length--;
			dropped.watermark = list[length].watermark;
			dropped.proved = list[length].proved;
			dropped.owners = list[length].owners;
			if
			:: list[length].disowned || dropped.proved && allProved
			:: !list[length].disowned ->
				hasProofs = false;
				for (i : 0 .. length - 1) { hasProofs = hasProofs || list[i].proved }
				allProved = allProved && hasProofs
			fi;
			list[length].watermark = 0; list[length].proved = false;
			list[length].owners = false; list[length].disowned = false;
			hasDropped = true;
			takenOver = true
		/* It comes back at any later time. */
		:: require(hasDropped);
			append(dropped.watermark, dropped.proved, dropped.owners);
			dropped.watermark = 0; dropped.proved = false; dropped.owners = false;
			hasDropped = false
		fi;
		check(all_can_read, upgraded || !hasProofs);
done:		w = 0; i = 0; counted = 0; truth = 0; blind = false
	}
	od
}
