#!/usr/bin/env bash
# Plants bugs, one at a time, and shows that a check catches each, and that the unmutated build passes the same check.
#
#   mutants/run.sh [NAME...]            all of mutants/*.mutant, or those named
#   mutants/run.sh -compile [NAME...]   only see that each still applies and compiles, and that its test exists: seconds
#
# A mutant says which text (old) of which file to replace (new), or gives a list of each. It names the check that must then fail,
# and the first seed to try (from), which is the one that last caught it.
# One that names a scenario must also get a validator slashed in it.
# Where the simulation cannot see a bug, the mutant names a package and a test instead.
# A mutant with a seed (history) must also break a promise (broken) in the drawn histories from that seed on.
# With leaving=true, those are the histories in which validators leave.
# Where a rule has a guard in each of two files, a mutant names another that is planted too (with).
#
# Mutants that change only the bodies of functions share one build. Any other costs a build of its own.
# SEEDS is how many seeds a mutant may survive, and CORES how many cores to use.
set -euo pipefail
cd "$(dirname "$0")/.."
exec go run ./internal/lab/mutants "$@"
