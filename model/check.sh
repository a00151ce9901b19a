#!/bin/sh
# Checks the models with Spin. It fails unless every search of the real rules is complete and finds nothing,
# and every other search breaks just the property named here. README.md explains each search.
#
#   check.sh          the usual searches
#   check.sh --deep   the searches with wider bounds, in their place
#
# JOBS is how many searches run at once. The default is one for each core, up to 8.
set -eu

# The longest come first, so that the short ones fill the other cores.
searches='
rounds   holds
recovery holds                 -DEPOCHS=3 -DSLOTS=1
recovery holds
recovery holds                 -DHANDOVER -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DEPOCHS=3 -DLAG=0
recovery holds                 -DEPOCHS=4 -DSLOTS=1 -DLAG=0
recovery holds                 -DEPOCHS=1 -DSLOTS=3 -DLAG=2
recovery holds                 -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DVOUCH -DEPOCHS=1
recovery holds                 -DBLOCKS -DLAG=3
recovery holds                 -DBLOCKS -DHANDOVER
snapshot holds                 -DDATE_AGE=9 -DYOUNGEST=31 -DMAY_START_NEEDLESSLY
snapshot holds
clock    holds                 -DNODES=2 -DCOARSE -DROUND_TRIP=1
clock    holds
clock    holds                 -DSYNC_DISTANCE
rounds   agreement             -DSMALL_QUORUM
rounds   agreement             -DUNJUSTIFIED
rounds   agreement             -DF_WITNESSES
rounds   agreement             -DSTALE_WITNESS
rounds   agreement             -DNO_UNOPPOSED
rounds   agreement             -DF_CLAIMS
rounds   leader_can_propose    -DVOTE_TWICE
rounds   leader_can_propose    -DLAST_VOTE_ONLY
rounds   validity              -DANY_VALUE
rounds   first_hand            -DF_SUPPORTERS
rounds   goal_unreached        -DGOAL
recovery no_double_vote        -DLATE_STARTER -DEPOCHS=1 -DSTARTS=1
recovery no_double_vote        -DPLAN_EARLY -DLAG=0
recovery no_double_vote        -DONE_SKEW -DEPOCHS=1
recovery no_double_proposal    -DONE_SKEW -DBLOCKS
recovery no_double_vote        -DBARE_CLOCK_EPOCH -DEPOCHS=1 -DSTARTS=1
recovery no_double_vote        -DWOKEN_KEEPS_OWNED -DEPOCHS=1 -DSTARTS=1
recovery no_double_vote        -DSIGN_IN_START_SLOT -DEPOCHS=1
recovery no_double_proposal    -DSIGN_IN_START_SLOT -DBLOCKS
recovery no_double_vote        -DFEW_CONFIRMATIONS -DEPOCHS=1
recovery no_surround_vote      -DADOPT_OLD_EPOCH -DEPOCHS=3 -DSLOTS=1 -DSTARTS=0
recovery no_surround_vote      -DONE_LOWEST_SOURCE -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DSOURCE_FROM_ANY_DISK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DSOURCE_FROM_LAST_EPOCH -DEPOCHS=3 -DSLOTS=1 -DSTARTS=1
recovery no_overlap            -DLIMIT_FROM_STORE -DHANDOVER -DSLOTS=1 -DLAG=0
recovery no_double_vote        -DSIGN_LATER -DEPOCHS=1
recovery no_surround_vote      -DSOURCE_TOO_LOW -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DLATEST_NOT_START -DEPOCHS=3 -DSLOTS=1 -DSTARTS=1
recovery no_surround_vote      -DSIGNER_GOES_BACK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DCONFIRMER_GOES_BACK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DSIGN_OLD_EPOCH -DEPOCHS=3 -DSLOTS=1 -DSTARTS=0
recovery no_surround_vote      -DCONFIRM_OLD_EPOCH -DEPOCHS=3 -DSLOTS=1 -DSTARTS=0
recovery no_surround_vote      -DSTART_BELIEVES_UNUSED -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DFEW_REPORTS -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DREPORTS_OF_EARLIER_EPOCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DREPORTS_OF_START_EPOCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DREPORT_LOWEST_WITH_PLAN -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DREPORT_LOWEST_WITHOUT_PLAN -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery no_surround_vote      -DUNSYNCED_CONFIRMATION -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0 -DCURRENT_DISKS
recovery no_surround_vote      -DVOUCH_FOR_EMPTY_STORE -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0 -DSTARTS=1
recovery no_double_vote        -DVOUCH_OWNS_VOTED_EPOCH -DVOUCH -DEPOCHS=1
recovery no_overlap            -DLIMIT_SKIPS_PLAN -DHANDOVER -DSLOTS=1 -DLAG=0
recovery no_overlap            -DLIMIT_IN_THIS_EPOCH -DHANDOVER -DSLOTS=1 -DLAG=0
recovery no_overlap            -DPLAN_OVER_LIMIT -DHANDOVER -DSLOTS=1 -DLAG=0
recovery no_overlap            -DBLOCK_OVER_LIMIT -DHANDOVER -DBLOCKS
recovery no_overlap            -DLIMIT_ROLLED_BACK -DHANDOVER -DSLOTS=1 -DLAG=0 -DSTARTS=1
recovery no_double_vote        -DUNNOTICED_SNAPSHOT -DEPOCHS=1 -DSTARTS=0
recovery goal_unreached        -DGOAL_SIGNATURE -DEPOCHS=1
recovery goal_unreached        -DGOAL_SIGNATURE -DBLOCKS
recovery goal_unreached        -DGOAL_ADOPTION -DEPOCHS=1
recovery goal_unreached        -DGOAL_RESUME -DEPOCHS=1
recovery goal_unreached        -DGOAL_ROLLBACK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery goal_unreached        -DGOAL_WAY_BACK -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery goal_unreached        -DGOAL_FALL -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery goal_unreached        -DGOAL_VOUCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DLAG=0 -DCURRENT_DISKS
recovery goal_unreached        -DGOAL_HANDOVER -DHANDOVER -DSLOTS=1 -DLAG=0
clock    start_covers_the_past -DSYNC_DISTANCE -DZERO_NODES=1
clock    start_covers_the_past -DBEGUN_BY_WALL_ALONE
clock    start_covers_the_past -DBEGUN_BY_NODES_ALONE
clock    start_covers_the_past -DBEGUN_BY_ANY_NODE -DNODES=2 -DCOARSE -DROUND_TRIP=0
clock    start_covers_the_past -DBEGUN_BY_END_OF_SECOND
clock    start_covers_the_past -DSTART_BY_WALL_ALONE
clock    start_covers_the_past -DSTART_BY_NODES_ALONE
clock    start_covers_the_past -DSTART_BY_EARLIEST_NODE -DNODES=2 -DCOARSE -DROUND_TRIP=0
clock    start_covers_the_past -DSHORT_WALL_MARGIN
clock    start_covers_the_past -DSHORT_NODE_MARGIN
clock    start_covers_the_past -DOWN_SKEW_TWICE
clock    start_covers_the_past -DDATE_IS_EXACT
clock    start_covers_the_past -DNO_ROUND_TRIP
clock    start_covers_the_past -DEARLIER_REQUEST
clock    start_covers_the_past -DKEEP_READINGS
clock    start_covers_the_past -DRIGHT_ONLY_NOW
clock    start_covers_the_past -DNO_RIGHT_CLOCK
clock    start_covers_the_past -DSLOT=10 -DSECONDS=6
clock    goal_unreached        -DGOAL_WRONG_WALL
clock    goal_unreached        -DGOAL_WRONG_NODE
snapshot snapshot_noticed      -DCHECK_AT_ONCE
snapshot snapshot_noticed      -DYOUNGEST=9 -DROUND_TRIP=0
snapshot snapshot_noticed      -DDATE_AGE=9 -DYOUNGEST=19 -DMAY_START_NEEDLESSLY
snapshot no_needless_start     -DSTEP_LIMIT=9
snapshot no_needless_start     -DDATE_AGE=9 -DYOUNGEST=31
snapshot delay_is_bounded      -DSTEPS_DO_NOT_ADD_UP
snapshot goal_unreached        -DGOAL
'

deep_searches='
recovery holds                 -DEPOCHS=4 -DSLOTS=1
recovery holds                 -DF=2 -DBLOCKS -DHANDOVER
recovery holds                 -DF=2 -DEPOCHS=3 -DSLOTS=1 -DLAG=0
recovery holds                 -DF=2 -DEPOCHS=1
clock    holds                 -DNODES=2 -DFAR=5 -DROUND_TRIP=1 -DSECONDS=2
clock    holds                 -DNODES=3 -DCOARSE -DROUND_TRIP=0 -DSECONDS=2
recovery no_surround_vote      -DVOUCH_BEFORE_EPOCH -DVOUCH -DEPOCHS=3 -DSLOTS=1 -DCURRENT_DISKS
recovery holds                 -DHANDOVER -DSLOTS=1
recovery holds                 -DVOUCH -DSLOTS=1
recovery holds                 -DEPOCHS=4 -DLAG=0
recovery holds                 -DVOUCH -DHANDOVER -DSLOTS=1 -DLAG=0
recovery holds                 -DVOUCH -DLAG=0
'

search() {
	model=$1 expected=$2
	shift 2
	name="$model $*"
	folder=$(mktemp -d "$scratch/XXXXXX")
	cp "$models/$model.pml" "$models/pool/common.h" "$folder"
	cd "$folder"
	{
		spin -DSYMMETRY "$@" -a "${model#*/}.pml" &&
			"$CC" -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM="$megabytes" -o pan pan.c &&
			./pan -n -w"$hash_bits" -m1000000
	} >log 2>&1 || fail "could not be searched"

	states=$(awk '/states, stored/ { print $1 }' log)
	if [ "$expected" = holds ]; then
		grep -q 'errors: 0$' log || fail "has a counterexample"
		! grep -Eq 'not completed|too small|MEMLIM|out of memory' log || fail "was not searched to the end"
		printf 'ok    %-70s holds in all %s states\n' "$name" "$states"
	else
		grep -q "assertion violated $expected " log || fail "should have broken $expected"
		printf 'ok    %-70s breaks %s after %s states, as it should\n' "$name" "$expected" "$states"
	fi
}

fail() {
	cat log
	echo "FAIL  $name $1"
	exit 1
}

case "${1-}" in
search)
	"$@"
	exit
	;;
--deep) searches=$deep_searches megabytes=16384 hash_bits=26 ;;
'') megabytes=3072 hash_bits=24 ;;
*)
	echo "Usage: $0 [--deep]" >&2
	exit 2
	;;
esac

: "${CC:=cc}"
for tool in spin "$CC"; do
	if ! command -v "$tool" >/dev/null; then
		echo "$tool is missing. Install Spin and a C compiler: 'apt-get install spin gcc', or 'brew install spin'." >&2
		exit 2
	fi
done

models=$(cd "$(dirname "$0")" && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
trap 'exit 130' INT TERM
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
export CC models scratch megabytes hash_bits
echo "$searches" | xargs -L 1 -P "${JOBS:-$((cores < 8 ? cores : 8))}" sh "$models/check.sh" search
echo "Every search ended as it should."
