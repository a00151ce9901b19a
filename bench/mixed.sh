#!/usr/bin/env bash
# Runs a scenario on real processes, with some operators on an earlier release.
#
#     bench/mixed.sh SCENARIO OUT EARLIER_BIN 1,3    # operators 1 and 3 run the programs in EARLIER_BIN
#
# Name all operators for the control. BIN has this build's programs, and is bin by default.
set -euo pipefail
[ $# = 4 ] || { sed -n '2,6s/^# \?//p' "$0" >&2; exit 2; }
scenario=$1 out=$2 earlier=$(realpath "$3") operators=$4 bin=$(realpath "${BIN:-bin}")

switch=$(mktemp -d)
trap 'rm -r "$switch"' EXIT
for program in splitkey devnet; do
	cat >"$switch/$program" <<-END
		#!/usr/bin/env bash
		[[ "\$* " =~ --dir\ [^\ ]*[^0-9](${operators//,/|})\  ]] && exec "$earlier/$program" "\$@"
		exec "$bin/$program" "\$@"
	END
	chmod +x "$switch/$program"
done
"$bin/devnet" run "$scenario" --out "$out" --keys dealer --operators-from "$switch"
