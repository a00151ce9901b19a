/*
 * When a member may take 0 for a new generation's lowest source.
 *
 * A process does so if it started before the generation's first epoch, as its log gives that. ../recovery.pml shows
 * that this is safe if the generation planned nothing before that epoch, and that it slashes otherwise. This model
 * checks that condition for an imported key and two resharings, with later watermarks and with takeovers.
 * Only a log from before a pool's migration has those, and its generations keep their first epochs.
 * A restored member may have any log that any operator ever had.
 */
#include "common.h"

#ifndef EPOCHS
#define EPOCHS 4
#endif

#define GENERATIONS 3
#define NEVER 255

/* What the log says of a generation. Only the epoch of a watermark matters here. */
typedef Generation {
	byte first;        /* the lowest epoch in its watermarks */
	byte last;         /* the highest */
	bool afterTakeover /* it is the key's first generation after a takeover */
}

Generation generations[GENERATIONS];
byte listed; /* how many generations the log has */
byte epoch = 1;
bool takenOver, takenOverSinceListing;

/* Each run watches one generation. No takeover undoes any of this. */
byte watched;
byte limit = NEVER;     /* the lowest epoch that its former members have stored as a limit */
byte certified = NEVER; /* the lowest epoch in any of its certificates */
byte plannedIn = NEVER; /* the first epoch in which it has planned */
byte believed;          /* the latest first epoch that any member has taken from any log */

bool nothing_planned_before = true; /* No generation has planned before an epoch that a member takes for its first. */

/* Scratch values, which are 0 between steps. */
byte g, target, first, i;
#define this generations[g]

/* The old log checked a resharing's watermark. An import's is guarded only by its owner's proof. */
inline appendWatermark() {
	require(g <= listed);
	require(g == 0 || target > max(generations[1].last, generations[2].last) && target <= epoch + 1);
	if
	:: g == listed ->
		listed++;
		this.first = target;
#ifdef ZERO_AFTER_ONE_RESHARING
		this.afterTakeover = takenOverSinceListing;
#endif
		takenOverSinceListing = false
	:: else
	fi;
	this.first = min(this.first, target);
	this.last = max(this.last, target)
}

/* A first limit lies in the next epoch, and a later watermark at or over it. An owner proves any watermark. */
inline certify() {
	require(g == watched && g < listed && this.first <= target && target <= this.last);
	require(g == 0 || target == epoch + 1 || target >= limit);
	limit = min(limit, target);
	certified = min(certified, target);
	placeShare()
}

/* A member puts a share in service, since its log backs the certificate. A first epoch of 0 never gives source 0. */
inline placeShare() {
#ifdef CERTIFICATES_OWN_EPOCH
	first = target;
#else
	first = this.first;
#endif
#ifndef ZERO_FOR_IMPORTS
	first = (g == 0 -> 0 : first);
#endif
#if defined(ZERO_AFTER_ONE_RESHARING)
	first = (this.afterTakeover -> 0 : first);
#elif !defined(ZERO_AFTER_TAKEOVER)
	first = (takenOver -> 0 : first);
#endif
	believed = max(believed, first)
}

/* The log keeps the generations before g, and their watermarks up to the target. */
inline dropEntries() {
	require(g <= listed && (g == 0 || target >= generations[g - 1].first));
	listed = g;
	for (i : 0 .. GENERATIONS - 1) {
		generations[i].first = (i < g -> generations[i].first : 0);
		generations[i].last = (i < g -> min(generations[i].last, max(target, generations[i].first)) : 0);
		generations[i].afterTakeover = generations[i].afterTakeover && i < g
	}
	skip
}

active proctype steps() {
	select (watched : 0 .. GENERATIONS - 1);
	do
	:: atomic {
		select (g : 0 .. GENERATIONS - 1);
		select (target : 1 .. EPOCHS + 1);
		if
		:: epoch < EPOCHS -> epoch++
		:: appendWatermark()
		:: certify()
		:: certified <= epoch -> plannedIn = min(plannedIn, epoch)
		:: dropEntries(); takenOver = true; takenOverSinceListing = true
#ifdef FORK
		:: dropEntries() /* another branch goes on from an earlier entry */
#endif
		fi;
		check(nothing_planned_before, plannedIn >= believed);
#ifdef GOAL_ZERO
		goal(watched == 2 && believed != 0 && certified > believed && plannedIn != NEVER);
#endif
done:		g = 0; target = 0; first = 0; i = 0
	}
	od
}
