/*
 * A takeover that the folder does not know: internal/pool/coordinator/signedtakeovers.go.
 *
 * The guardian signs a takeover, and notes it. It may never be finished, or else a key may be imported after it.
 * The pool's store goes back to before it, and perhaps to before the admission of its witnesses. The first witnesses
 * have never heard of it, and decide whatever they are asked. The guardian may take over a second time, and may admit
 * other operators under the ids of the noted witnesses. Each command hears any of those witnesses, of which one lies.
 * The guardian's key may go back too, and so may the folder with its own note. Another operator may show the takeover.
 * The folder may have named a new guardian by then. A command may draft a mandate, or carry out one that is open.
 */
#include "common.h"

#define ALL 15
#define LIAR 0
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define honest(set) ((set) & ~only(LIAR))

/* The noted takeover. */
bool isSigned, imported;
byte know;      /* its witnesses that have it, and the import */
bool oldNote;   /* an earlier build has noted it, by ids alone */
bool guardianNote, folderNote;
bool remains;   /* the folder has outlasted its store, or has been shown the takeover since */

/* The log that the folder has since. */
bool restored, takenOverAgain;
bool lacksKept; /* the entry that the noted takeover keeps */
bool newGuardian;
bool keyHeld;   /* a former guardian's branch gets no note, and holds only the keys that it has dealt */
bool namesakes; /* it gives the witnesses' ids to others, who always answer */

bool one_committee = true; /* No command imports the key again, unless nothing in reach is from after the takeover. */
bool never_stuck = true;   /* A takeover that was never finished holds nothing up while all its witnesses answer. */

/* Scratch values, which are 0 between steps. */
byte answering, heard;
bool passes, drafts;

#ifdef FEW_WITNESSES
#define ENOUGH 2
#else
#define ENOUGH 3
#endif

#if defined(NOTE_BY_ID)
#define byID (!oldNote)
#elif defined(OLD_NOTE_BY_ID)
#define byID oldNote
#else
#define byID false
#endif

#ifdef ONLY_BY_THE_KEPT_ENTRY
#define identified (!lacksKept)
#else
#define identified (!lacksKept || !oldNote)
#endif

#ifdef SECOND_TAKEOVER_ENDS_IT
#define noted ((guardianNote || folderNote) && !takenOverAgain)
#else
#define noted (guardianNote || folderNote)
#endif

#ifdef ONLY_A_DRAFT_IS_HELD
#define held (keyHeld && drafts)
#else
#define held keyHeld
#endif

#ifdef NOTHING_REMAINS
#define excused false
#else
#define excused (!guardianNote && !remains)
#endif

/* All that a command can see, in two worlds: no note, and every operator but two answers that it knows of no takeover. */
#define twinView (!guardianNote && !folderNote && !keyHeld && !takenOverAgain && !lacksKept && answering == (only(LIAR) | only(3)))

inline quorum(set) {
	if :: set = 7 :: set = 11 :: set = 13 :: set = 14 :: set = ALL fi
}

inline sign() {
	require(!isSigned && !restored);
	isSigned = true;
	guardianNote = true;
	if :: oldNote = true :: skip fi
}

/* An entry follows a takeover only once 2f + 1 of its witnesses have that takeover. */
inline finishAndImport() {
	require(isSigned && !restored && !imported);
	imported = true;
#ifndef FOLDER_NOTES_NOTHING
	folderNote = true;
#endif
	quorum(know)
}

inline restore() {
	require(!restored);
	restored = true;
	if :: folderNote = false :: remains = imported fi;
	if :: lacksKept = true :: skip fi
}

/*
 * The folder cannot follow it: it lacks its witnesses, has retired them, has cancelled it, or has taken over since.
 * It can check the guardian's signature, and the operator's whole log.
 */
inline showIt() {
	require(restored && imported && !newGuardian);
#if defined(ONLY_A_LATER_ONE_IS_SHOWN)
	folderNote = folderNote || !takenOverAgain;
#elif !defined(SHOWN_IS_IGNORED)
	folderNote = true;
#endif
	oldNote = oldNote || !guardianNote; /* nor can it tell who they are */
	remains = true
}

inline showFormerGuardians() {
	require(imported && newGuardian);
	keyHeld = true;
	remains = true
}

/* An import. The liar always answers, and shows nothing. */
inline command() {
	require(restored);
	select (answering : 0 .. ALL);
	answering = (namesakes -> 0 : answering | only(LIAR)); /* the log does not list them, so nobody calls them */
	require(honest(answering & know) == 0); /* otherwise the folder learns of the import: dropped.pml */
	heard = (byID -> (namesakes -> ALL : answering) : (identified -> answering : 0));
	if :: drafts = true :: skip fi;
	passes = !held && (!noted || size(heard) >= ENOUGH);
	check(never_stuck, passes || imported || answering != ALL || oldNote && lacksKept);
#ifdef GOAL_TWIN_WITH_AN_IMPORT
	goal(twinView && imported);
#endif
#ifdef GOAL_TWIN_WITH_NO_TAKEOVER
	goal(twinView && !isSigned);
#endif
	check(one_committee, !passes || !imported || excused)
}

active proctype steps() {
	do
	:: atomic {
		if
		:: sign()
		:: finishAndImport()
		:: restore()
		:: showIt()
		:: showFormerGuardians()
		:: restored -> newGuardian = true
		:: guardianNote = false
		:: restored -> takenOverAgain = true
		:: lacksKept -> namesakes = true
		:: command()
		fi;
done:		answering = 0; heard = 0; passes = false; drafts = false
	}
	od
}
