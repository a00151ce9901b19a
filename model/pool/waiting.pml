/*
 * When a member of an imported key may end its doppelganger check by itself.
 *
 * The owner imports one key up to three times, each time with more history, and import n has the watermark n.
 * The member may hold the certificate of any of them, since it may be back from a backup. Its log is up to date.
 * A takeover drops any number of imports, and those come back one at a time, in any order.
 * The member may never have had the later ones among those, but it has had the entry of the certificate that it holds.
 */
#include "common.h"

#define LAST 3

byte made;    /* how many imports the owner has logged */
byte logged;  /* the set of those that the log has */
byte since;   /* those of them that were logged after the last takeover */
byte dropped; /* those that a takeover has dropped */
byte kept;    /* those of them that the member has among its dropped entries */
byte proved;

bool history_kept = true; /* No check ends for an import that a fuller one has followed. */

byte w; /* 0 between steps */

#define fuller(set) ((set) >> (w + 1) != 0)

active proctype steps() {
	do
	:: atomic {
		select (w : 1 .. LAST);
		if
		:: require(w == made + 1);
			made++;
			add(logged, w);
			add(since, w);
			if :: add(proved, w) :: skip fi
		/* A takeover keeps the imports under w, or all. */
		:: if :: skip :: w = LAST + 1 fi;
			dropped = dropped | (logged >> w << w);
			logged = logged & (only(w) - 1);
			since = 0;
#ifndef LOSES_DROPPED
			select (w : 1 .. LAST);
			kept = kept | dropped & (only(w + 1) - 1)
#endif
		:: require(has(dropped, w) && !has(logged, w));
			add(logged, w);
			/* The first import brings the sharing back, by a mandate that says so. A later one needs none. */
#ifdef RETURN_IS_UNMARKED
			add(since, w)
#else
			if :: w > 1 -> add(since, w) :: else fi
#endif
		/* The member holds the certificate w, and the chain has been quiet. */
		:: require(w <= made && !fuller(logged));
#ifdef HOLDS_FIRST
			require(w == 1);
#endif
#ifndef LOSES_DROPPED
			require(has(kept, w) || !has(dropped, w));
#endif
#ifndef TAKEOVER_IS_IGNORED
			require(has(since, w));
#endif
#ifndef ONLY_THE_LOG
			require(!fuller(kept & proved));
#ifndef ONLY_PROVED
			require(!has(kept, w) || !fuller(kept & ~logged));
#ifndef RETURN_LOOKS_NEW
			require(!has(kept, w));
#endif
#endif
#endif
			check(history_kept, w == made);
#ifdef GOAL_ENDS
			goal(dropped != 0);
#endif
		fi;
done:		w = 0
	}
	od
}
