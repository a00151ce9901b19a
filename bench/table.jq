# Rows of figures from report.json files.

def width($n): tostring | (" " * ($n - length) // "") + .;

# A latency of null is infinite, unless there was no such duty.
def latency($duties): if $duties == 0 then null else . // infinite end;

def fixed($places):
  if . == null then "-"
  elif isinfinite then "missed"
  elif $places == 0 then round
  else pow(10; $places) as $scale | (. * $scale | round) as $n
    | "\($n / $scale | floor).\($n % $scale + $scale | tostring[1:])"
  end;

# The landed share is that of eligible duties, rounded down so that 100 means all.
def figures: . as $r | [
  (10000 * .landed_eligible / ([.eligible, 1] | max) | floor / 100),
  (.latency_ms | .p50, .p99 | latency($r.eligible)),
  (.stressed_latency_ms.p99 | latency($r.stressed)),
  .cpu_ms_per_duty, .units_per_duty, .honest_operator_rss_mb_max, .unit_ms
];

def line($title): $title + " " * ([24 - ($title | length), 1] | max) + (map(width(9)) | add);

def row($title): [., [2, 0, 0, 0, 2, 2, 0, 3]] | transpose | map(.[1] as $places | .[0] | fixed($places)) | line($title);

def heading: ["landed%", "p50", "p99", "str.p99", "cpu ms", "units", "rss MiB", "unit ms"] | line("scenario, seed");

def run($title):
  (figures | row($title))
  + (if .verdict == "held" then "" else "  BROKEN" end)
  + (if .machine_stalls then "  (machine stalled)" else "" end);

def median: map(values) | sort | if length == 0 then null else (.[(length - 1) / 2 | floor] + .[length / 2 | floor]) / 2 end;

def summary($title): map(figures) | transpose
  | (map(median) | row("\($title) median")), ([.[0] | min] + (.[1:] | map(max)) | row("\($title) worst"));

# The eligible proposals of all runs together, with percentiles by nearest rank.
def proposals:
  (map(.eligible_proposals) | add) as $owed | (map(.proposal_waits_ms) | add | sort) as $waits
  | def rank($percent): $waits[($owed * $percent / 100 | ceil) - 1] | if . then "\(.) ms" else "missed" end;
  "\($waits | length) of \($owed) eligible proposals landed, p50 \(rank(50)), p99 \(rank(99)), max \(rank(100))";

# The figures of a run without faults that lasted so many seconds, with the simulated chain's load, as CSV.
def size($seconds):
  [(figures | del(.[3])) + [1000 * .chain_cpu_s / .duties, .chain_cpu_s / $seconds, .setup_s], [2, 0, 0, 2, 2, 0, 3, 2, 2, 0]]
  | transpose | map(.[1] as $places | .[0] | fixed($places) | tostring) | join(",");

# The distribution of latency as lines of CSV: of the stressed duties, if there were any.
def curve($run): (if .stressed > 0 then .stressed_latency_curve else .latency_curve end)[] | "\($run),\(.per_mille),\(.ms // "")";
