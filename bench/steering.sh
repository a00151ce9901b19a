# What the scripts share that steer a devnet's pool. They set dir to the run's folder.
bin=${BIN:-$(dirname "$0")/../bin}

fail() {
	echo "${0##*/}: $*" >&2
	exit 1
}

# pool NAME ARGUMENTS... runs one command, keeps what it prints in NAME.log, and sets took to its seconds.
pool() {
	local name=$1 began=$SECONDS
	shift
	"$bin/splitkey" pool "$@" --dir "$dir/pool" --password-file "$dir/pool/password" --beacon "$beacon" \
		>"$dir/pool/$name.log" 2>&1 || fail "pool $1 failed: $(tail "$dir/pool/$name.log")"
	took=$((SECONDS - began))
	echo "pool $name, $took s: $(grep -v '^operator-[0-9]* ' "$dir/pool/$name.log" | tail -n 7 | cut -c 1-200)"
}

scenario() { awk -v key="$1:" '$1 == key {print $2}' "$dir/scenario.yaml"; }

# The pool is older than the chain, and learns its genesis time from its founders' records.
# On several machines those records are with the hosts, so this signs the same ones here.
learn_genesis() {
	local id fingerprint records=()
	fingerprint=$("$bin/splitkey" chain-spec show "$beacon" | awk '/^chain spec/ {print $3}')
	for id in $(jq '.operators[].id' "$dir/pool/definition.json"); do
		"$bin/splitkey" chain-spec confirm --dir "$dir/operators/$id" --chain-spec "$fingerprint" >/dev/null
		records+=("$dir/operators/$id/record.json")
	done
	pool genesis add "${records[@]}"
}

# await_second_slot also sets beacon.
await_second_slot() {
	until [ -s "$dir/cluster.json" ]; do sleep 1; done
	beacon=http://$(jq -r .chain "$dir/lab/setup.json")/operators/0
	local second_slot
	second_slot=$(jq '(.genesis_ms + (.first_slot + 1) * .slot_ms) / 1000 | ceil' "$dir/cluster.json")
	while [ "$(date +%s)" -lt "$second_slot" ]; do sleep 1; done
	[ -e "$dir/operators/1/pid" ] || learn_genesis
}
