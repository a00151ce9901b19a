/*
 * When a member of an imported key may end its doppelganger check by itself.
 *
 * The owner imports one key up to three times, each time with more history, and import n has the watermark n.
 * Each import deals a sharing, or gives a later watermark to any sharing of the log.
 * The member may hold the certificate of any of them, since it may be back from a backup. Its log is up to date.
 * A takeover drops any number of imports, and those come back one at a time, each after its sharing.
 * The member may never have had the later ones among those, and may have lost its dropped entries.
 *
 * The rule: the member's share was dealt since the last takeover. Its vault says so, and so does each backup of that.
 * Or the owner has made the member's import since then, and has said so in a word that names that takeover.
 * EARLIER_RULES leaves only the rules that go by the log and the dropped entries. Those hold for a member that has had
 * the entry of the certificate that it holds, and has lost nothing.
 */
#include "common.h"

#define LAST 3

byte made;    /* how many imports the owner has logged */
byte logged;  /* the set of those that the log has */
byte since;   /* those of them that were logged after the last takeover */
byte dropped; /* those that a takeover has dropped */
byte kept;    /* those of them that the member has among its dropped entries */
byte proved;
byte fresh;   /* those that were made after the last takeover */
byte said;    /* those on which the owner has given such a word; anybody can repeat it */
byte first[LAST + 1]; /* of each import, the one that has dealt its sharing */

bool history_kept = true; /* No check ends for an import that a fuller one has followed. */

byte w, dealer; /* 0 between steps */

#define fuller(set) ((set) >> (w + 1) != 0)

active proctype steps() {
	do
	:: atomic {
		select (w : 1 .. LAST);
		if
		:: require(w == made + 1);
			select (dealer : 1 .. LAST);
			require(dealer == w || has(logged, dealer) && first[dealer] == dealer);
			first[w] = dealer;
			made++;
			add(fresh, w);
			add(logged, w);
			add(since, w);
			if :: add(proved, w) :: skip fi
		/* A takeover keeps the imports under w, or all. */
		:: if :: skip :: w = LAST + 1 fi;
			dropped = dropped | (logged >> w << w);
			logged = logged & (only(w) - 1);
			since = 0;
			fresh = 0;
#ifndef WORD_OUTLASTS_TAKEOVER
			said = 0;
#endif
#ifndef LOSES_DROPPED
			select (w : 1 .. LAST);
			kept = kept | dropped & (only(w + 1) - 1)
#endif
		:: require(has(dropped, w) && !has(logged, w) && (first[w] == w || has(logged, first[w])));
			add(logged, w);
			/* A later watermark needs no mandate. A sharing does, but that may be any mandate to deal the key. */
#ifdef RETURN_IS_MARKED
			if :: first[w] != w -> add(since, w) :: else fi
#else
			if :: add(since, w) :: first[w] == w fi
#endif
#ifdef WORD_ON_OLD_IMPORT
		:: require(has(logged, w));
#else
		:: require(has(fresh, w));
#endif
			add(said, w)
		/* The member holds the certificate w, and the chain has been quiet. */
		:: require(has(said, w) && !fuller(logged));
			check(history_kept, w == made);
#ifdef GOAL_WORD
			goal(!has(fresh, first[w]) && dropped != 0);
#endif
		:: require(w <= made && !fuller(logged));
#ifndef EARLIER_RULES
			require(has(fresh, first[w]));
#endif
#ifndef LOSES_DROPPED
			require(has(kept, w) || !has(dropped, w));
#endif
#ifndef TAKEOVER_IS_IGNORED
			require(has(since, w));
#ifndef EACH_WATERMARK
			require(has(since, first[w]));
#endif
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
done:		w = 0;
		dealer = 0
	}
	od
}
