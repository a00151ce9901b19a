/*
 * When a member may take 0 for a new generation's lowest source.
 *
 * A process does so if it started before the generation's first epoch, as its log gives that. ../recovery.pml shows
 * that this is safe if the generation planned nothing before that epoch, and that it slashes otherwise. This model
 * checks that condition for an imported key and two resharings, with later watermarks and with takeovers.
 * A restored member may have any log that any operator ever had.
 */
#include "common.h"

#ifndef EPOCHS
#define EPOCHS 4
#endif

#define GENERATIONS 3
#define NEVER 255

typedef Generation {
	/* What the log says. Only the epoch of a watermark matters here. */
	byte watermarks;    /* a set of epochs */
	bool afterTakeover; /* it is the key's first generation after a takeover */

	/* What no takeover undoes. */
	byte limit;         /* the lowest epoch that the former members have stored as a limit, or NEVER */
	byte certified;     /* the lowest epoch in any certificate, or NEVER */
	byte plannedIn;     /* the first epoch in which the generation has planned, or NEVER */
	byte believed       /* the latest first epoch that any log has given, together with a certificate */
}

Generation generations[GENERATIONS];
byte listed;   /* how many generations the log has */
byte epoch = 1;
bool takenOver, takenOverSinceListing;

bool nothing_planned_before = true; /* No generation has planned before an epoch that a member takes for its first. */

/* Scratch values, which are 0 between steps. */
byte g, target, first, last, i;
#define this generations[g]

inline findFirstAndLast(set) {
	first = NEVER;
	last = 0;
	for (i : 1 .. EPOCHS + 1) {
		first = (has(set, i) -> min(first, i) : first);
		last = (has(set, i) -> i : last)
	}
	skip
}

/* The witnesses check a resharing's watermark. An import's is guarded only by its owner's proof. */
inline appendWatermark() {
	require(g <= listed);
	findFirstAndLast((generations[1].watermarks | generations[2].watermarks));
	require(g == 0 || target > last && target <= epoch + 1);
	if
	:: g == listed ->
		listed++;
		this.afterTakeover = takenOverSinceListing;
		takenOverSinceListing = false
	:: else
	fi;
	add(this.watermarks, target)
}

/* A first limit lies in the next epoch, and a later watermark at or over it. An owner proves any watermark. */
inline certify() {
	require(has(this.watermarks, target));
	if
	:: g > 0 ->
		require(generations[g - 1].certified != NEVER && (target == epoch + 1 || target >= this.limit));
		this.limit = min(this.limit, target)
	:: else
	fi;
	this.certified = min(this.certified, target);
	placeShare()
}

/* A member puts a share in service. Its log backs the certificate. */
inline placeShare() {
	findFirstAndLast(this.watermarks);
#ifdef CERTIFICATES_OWN_EPOCH
	first = target;
#endif
#ifndef ZERO_FOR_IMPORTS
	first = (g == 0 -> 0 : first);
#endif
#if defined(ZERO_AFTER_ONE_RESHARING)
	first = (this.afterTakeover -> 0 : first);
#elif !defined(ZERO_AFTER_TAKEOVER)
	first = (takenOver -> 0 : first);
#endif
	this.believed = max(this.believed, first)
}

/* The log keeps the generations before g, and of the last of those at least the first watermark. */
inline dropEntries() {
	require(g <= listed);
	listed = g;
	for (i : g .. GENERATIONS - 1) {
		generations[i].watermarks = 0;
		generations[i].afterTakeover = false
	}
	if
	:: g > 1 -> generations[g - 1].watermarks = generations[g - 1].watermarks & only(target + 1) - 1;
		findFirstAndLast(generations[g - 1].watermarks);
		listed = (last == 0 -> g - 1 : g)
	:: else
	fi
}

active proctype steps() {
	d_step {
		for (g : 0 .. GENERATIONS - 1) {
			this.limit = NEVER;
			this.certified = NEVER;
			this.plannedIn = NEVER
		}
		g = 0
	}
	do
	:: atomic {
		select (g : 0 .. GENERATIONS - 1);
		select (target : 1 .. EPOCHS + 1);
		if
		:: epoch < EPOCHS -> epoch++
		:: appendWatermark()
		:: certify()
		:: this.certified <= epoch -> this.plannedIn = min(this.plannedIn, epoch)
		:: dropEntries(); takenOver = true; takenOverSinceListing = true
#ifdef FORK
		:: dropEntries() /* another branch goes on from an earlier entry */
#endif
		fi;
		check(nothing_planned_before, this.plannedIn >= this.believed);
#ifdef GOAL_ZERO
		goal(g == 2 && this.believed != 0 && this.certified > this.believed && this.plannedIn != NEVER);
#endif
done:		g = 0; target = 0; first = 0; last = 0; i = 0
	}
	od
}
