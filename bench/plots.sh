#!/usr/bin/env bash
# Draws latency.svg and sizes.svg from latency.csv and sizes.csv, all in one folder.
#
#   bench/plots.sh [FOLDER]    runs/bench, unless another is named
set -euo pipefail
cd "${1:-$(dirname "$0")/../runs/bench}"
command -v gnuplot >/dev/null || { echo "install gnuplot, which draws the plots" >&2; exit 2; }

gnuplot <<'PLOT'
set datafile separator ","
set grid lc "#dddddd" lt 1
set border 3
set tics nomirror
now = "#1f6fb2"; before = "#d9822b"

set terminal svg size 860,620 font "sans-serif,12" background "white"
set output "latency.svg"
# A line for each run, on a scale that gives each further nine the same room.
runs(scenario, version) = sprintf("< awk -F, '$1 == \"%s\" && $2 == \"%s\" { if ($4 == 1) print \"\"; print }' latency.csv", scenario, version)
tail(per_mille) = -log10(1 - per_mille / 1000.0)
versions = system("grep -c ,before, latency.csv || true") > 0 ? "now before" : "now"
set multiplot layout 2,2
set xlabel "ms from a duty's opening to the chain"
set xrange [0:*]
set yrange [0:3.05]
set ytics ("0" 0, "50%%" tail(500), "90%%" 1, "99%%" 2, "99.9%%" 3)
do for [scenario in "calm storm clusters whale"] {
	if (system("grep -c ^".scenario.", latency.csv || true") == 0) { continue }
	if (scenario eq "storm") { set key bottom right } else { unset key }
	set title scenario.(scenario eq "storm" || scenario eq "whale" ? ", stressed duties" : "")
	plot for [version in versions] runs(scenario, version) using 5:(tail($4)) with lines lw 1.5 lc rgb (version eq "now" ? now : before) title version
}
unset multiplot

set terminal svg size 860,340 font "sans-serif,12" background "white"
set output "sizes.svg"
set multiplot layout 1,2
set xlabel "validators, thousands"
set yrange [0:*]
set ytics autofreq
set key top right
set title "CPU a duty, ms"
plot "sizes.csv" using (column("validators") / 1000):"cpu_ms_per_duty" with points pt 7 lc rgb now title "operators", \
	"" using (column("validators") / 1000):"chain_cpu_ms_per_duty" with points pt 6 lc rgb before title "simulated chain"
set key top left
set title "Latency, ms"
plot "sizes.csv" using (column("validators") / 1000):"p99_ms" with points pt 7 lc rgb now title "p99", \
	"" using (column("validators") / 1000):"p50_ms" with points pt 6 lc rgb now title "p50"
unset multiplot
PLOT
