/*
 * The fence and the catch-up of internal/core/slashing, for one validator with three honest members
 * and one Byzantine member. There is no consensus: a member signs any vote that its own guard allows.
 *
 * The Byzantine member has signed everything, so two honest partials make a signature. It answers zero at
 * once, which is its best move: a higher answer only forbids more. README.md has the bounds and
 * the switches.
 */

#ifndef EPOCHS
#define EPOCHS 4
#endif

/* 1 lets a start put its fence in the next slot, as the allowance for skew can. */
#ifndef SKEW
#define SKEW 0
#endif

#define SLOTS_PER_EPOCH 2
#define HONEST 3
#define HEADS 2

/* The lowest source and target that may still be signed. */
typedef Floor { byte source; byte target } /* a low watermark */

typedef Member {
	Floor disk;
	Floor heard[2]; /* the lowest answer from each honest peer; until there is one, the worst */
	byte ahead;     /* how many slots, from this one on, the fence covers; 0 once its slot is past */
	bool closed     /* it has promised a peer to sign nothing more in this slot */
}

Member members[HONEST];
byte slot;

/* What the members may forget, but the chain does not. */
byte signers[EPOCHS * HEADS]; /* of each vote in this slot, a bit for each member */
bool votedThisEpoch;
byte highestSource;

#ifdef GOAL
bool restartedThisEpoch[HONEST];
#endif

/* The properties. Each has a name so that check.sh can tell which one failed. */
bool no_double_vote = true, no_surround_vote = true, goal_unreached = true;

#define me members[_pid]
#define peer(k) members[(_pid + 1 + k) % HONEST]
#define epochOf(s) ((s) / SLOTS_PER_EPOCH)
#define epoch epochOf(slot)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

/* With the Byzantine member's zero, the highest of three answers is the higher honest one, and the next is the lower. */
#ifdef NEXT_ANSWER
#define fence(m, field) min(m.heard[0].field, m.heard[1].field)
#else
#define fence(m, field) max(m.heard[0].field, m.heard[1].field)
#endif
#define floor(m, field) max(m.disk.field, fence(m, field))

#ifdef ANSWER_FROM_DISK
#define answer(m, field) m.disk.field
#else
#define answer(m, field) floor(m, field)
#endif

/* A watermark's target that the chain has reached will never forbid anything. Calling it 0 merges equal states. */
#define expire(f) f.target = (f.target > epoch -> f.target : 0)

inline assumeWorst(f) {
#ifdef NO_FENCE_SOURCE
	f.source = 0;
#else
	f.source = max(epochOf(slot + n - 1), 1) - 1;
#endif
	f.target = epochOf(slot + n - 1) + 1
}

/* A start with any lower disk, of which earlier disks are some. */
inline restart() {
	select (n : 0 .. me.disk.source);
	me.disk.source = n;
	if
	:: me.disk.target = 0
	:: true
	fi;
	me.closed = false;
#ifdef GOAL
	restartedThisEpoch[_pid] = epoch == EPOCHS - 1;
#endif
#ifndef NO_FENCE
	select (n : 1 .. 1 + SKEW);
	if
	:: me.ahead == n /* the same slot again, so answers to the last start may yet arrive and count */
	:: d_step { me.ahead = n; assumeWorst(me.heard[0]); assumeWorst(me.heard[1]) }
	fi
#endif
}

/* A peer answers for our fence's slot, and is then done with that slot for good. */
inline hear(k) {
#ifndef EARLY_ANSWERS
	peer(k).closed = peer(k).closed || me.ahead == 1 && peer(k).ahead == 0;
#endif
	me.heard[k].source = min(me.heard[k].source, answer(peer(k), source));
	me.heard[k].target = min(me.heard[k].target, answer(peer(k), target))
}

/* A vote for this slot and epoch, with any source that the low watermark allows, on either head. */
inline sign() {
	select (n : floor(me, source) .. max(epoch, 1) - 1);
	me.disk.source = n;
	me.disk.target = epoch + 1;
	if
	:: vote = n * HEADS
	:: signers[n * HEADS] != 0 -> vote = n * HEADS + 1 /* the first head to be signed is called 0 */
	fi;
	if
	:: signers[vote] == 1 << (_pid + 1) % HONEST || signers[vote] == 1 << (_pid + 2) % HONEST -> complete(n)
	:: else
	fi;
	signers[vote] = signers[vote] | 1 << _pid
}

/* Targets never fall, so a new vote conflicts just if it repeats a target or has a lower source. */
inline complete(source) {
	no_double_vote = !votedThisEpoch;
	assert(no_double_vote);
	no_surround_vote = source >= highestSource;
	assert(no_surround_vote);
	votedThisEpoch = true;
	highestSource = source;
#ifdef GOAL
	/* Without finality, in the epoch of its own restart, a member completes a vote: only catch-up allows that. */
	goal_unreached = !(restartedThisEpoch[_pid] && epoch == EPOCHS - 1 && source == 1);
	assert(goal_unreached)
#endif
}

active [HONEST] proctype member() {
	byte n, vote;
end:	do
	:: atomic {
		if
		:: restart()
		:: d_step { me.ahead < 2 -> hear(0) }
		:: d_step { me.ahead < 2 -> hear(1) }
		:: me.ahead == 0 && !me.closed && floor(me, target) <= epoch && floor(me, source) < max(epoch, 1) -> sign()
		fi;
		n = 0; vote = 0
	}
	od
}

active proctype time() {
	byte i;
end:	do
	:: d_step {
		slot < EPOCHS * SLOTS_PER_EPOCH - 1;
		slot++;
		votedThisEpoch = votedThisEpoch && slot % SLOTS_PER_EPOCH != 0;
		for (i in signers) { signers[i] = 0 }
		for (i : 0 .. HONEST - 1) {
			members[i].ahead = max(members[i].ahead, 1) - 1;
			members[i].closed = false;
			expire(members[i].disk);
			expire(members[i].heard[0]);
			expire(members[i].heard[1])
		}
		i = 0
	}
	od
}
