SHELL       := bash
.SHELLFLAGS := -o pipefail -c

LINTER := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
SOAK   ?= 10m
SEEDS  ?= 100
PART   ?= 1/1
HISTORIES ?= 10000
# A count, since with a duration Go's fuzzer now and then reports its own deadline as a failure.
FUZZ   ?= 50000x

# Have blst pick its instructions at run time, so that one build runs on any x86-64.
export CGO_CFLAGS ?= -O2 -D__BLST_PORTABLE__
# Without a C compiler, have Go say so, and not that blst lacks a symbol.
export CGO_ENABLED := 1

# Where .ci/swtpm unpacks the TPM emulator for a user who cannot install it.
TOOLS := $(CURDIR)/runs/tools
export PATH := $(PATH):$(TOOLS)

# Each test declares its own tier (internal/lab/tier), and this runs a suite of them. LANES=busy leaves out those that keep real time.
# `$(tests) $@` runs the tests that name this target in a tier.Also, with the flags that they give there.
TEST_LOGS = runs/$@
tests     = go run ./internal/lab/testrun -logs $(TEST_LOGS) -lanes '$(LANES)'
long      = $(tests) -v -timeout 0 $@
export RUNS := $(CURDIR)/runs
export PART SOAK

# No target is a file, though some are named as folders are.
.PHONY: $(shell sed -nE 's/^([a-z-]+):.*/\1/p' $(MAKEFILE_LIST))

build: ## bin/splitkey, bin/splitkey-pool and bin/devnet
	go build -o bin/ ./cmd/...

docs: ## write docs/reference again from the code
	@SPLITKEY_WRITE_DOCS=1 $(tests) $@

help: ## this list
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-18s %s\n", $$1, $$2 }' Makefile

demo: build ## a small network with a crash and a Byzantine operator, and a live page to watch it on
	bin/devnet run scenarios/demo.yaml --out runs/demo --serve

swtpm:
	@.ci/swtpm "$(TOOLS)"

check: ## the quick tests that your edits can have changed, and every test in a file that you edited; BASE=main says since when
	@$(tests) $(if $(BASE),-base $(BASE)) changed

test: swtpm ## every quick test: units, the simulation, and a few of whole operators, in virtual time and as real processes
	@$(tests) quick

slow-tests: swtpm ## the tests that `make test` leaves out, but for those of e2e/, the models and the chart: an hour and a half of one core
	@$(tests) slow -e2e -deploy -model

scenarios: swtpm ## every test with real processes, as many at once as the cores can carry; the largest needs more than two cores
	@$(tests) -timeout 3h $(if $(AFTER_TEST),slow,all) e2e

admit: swtpm ## run the tests that match the pattern TEST 30 times under load, as a new one must that is not deterministic
	@$(tests) -admit 30 -run '$(or $(value TEST),$(error name the tests, as in make admit TEST=ASpareNode))' all

times: ## record how long the tests took in the last .ci/run, so that the longest begin first
	go run ./internal/lab/testrun -record $(dir $(wildcard runs/ci/*/times.txt))

# Other names of slow-tests.
sweeps virtual-tests: slow-tests

whole-pages: ## the pool's walk-through in one run, where `make scenarios` runs its parts side by side: seven minutes
	@$(long)

virtual-scenarios: ## the fault scenarios again, as whole operators in virtual time: a quarter of an hour of one core
	@$(tests) $@

heads: ## our right heads beside a plain client's, on 20 seeds of mainnet's traffic in virtual time: three minutes of one core
	@$(long)

grey: ## what a pool loses under grey failures, beside plain clients, in virtual time: 45 minutes of one core
	go run ./bench/grey gloas izar one-faulty far

migration: ## pools of the earlier releases' real programs upgrade and migrate with 256 validators each, through kills: six minutes
	@$(long)

day: ## seven whole operators for a day of chain in virtual time, with restarts, a resharing and a liar: three minutes
	@$(tests) -v $@

race: ## the beacon client, the share database, the status port, the key manager and the log keeper, under the race detector
	@$(tests) race

endurance: ## a rolling restart under load, and 2,048 slots of faults that must leak nothing: half an hour
	@$(long)

absences: ## stop and restart whole committees by signal, for every length and at every phase of a slot: 48 chains at once, for eight minutes
	@$(long)

stops: ## stop and start a whole committee at every phase of an epoch, in virtual time: 896 runs, nine minutes on five cores
	@$(long)

restarts: build swtpm ## spell.yaml and edge.yaml with kills of machines, of workers alone, and of machines with TPMs: 20 minutes
	bench/restarts.sh scenarios/spell.yaml runs/spell --keys dealer
	bench/restarts.sh scenarios/edge.yaml runs/edge --keys dealer

old-disks: ## each small scenario with a lost disk or bait, with and without keepers and TPMs, and more drawn failovers, in virtual time
	@$(long)

large-old-disks: ## the same for those of up to 4,000 validators
	@$(long)

lint: ## golangci-lint
	go run $(LINTER) run --allow-parallel-runners

bench: build ## the timed runs, three seeds each: some two hours of a quiet 32-core machine; needs jq and gnuplot
	bench/all.sh

interop: interop-duties interop-life ## both: 50 minutes of five cores, or 30 of ten with -j2; needs Prysm's programs and geth on PATH

interop-duties: build ## Prysm's client on our chain, then our operators on Prysm's, then beside its client
	rm -rf runs/interop runs/interop-simulated runs/interop-rewards
	bin/devnet interop --simulated --slot 2s --out runs/interop-simulated
	bin/devnet interop --out runs/interop $(INTEROP)
	bin/devnet interop --out runs/interop-rewards --epochs 4 --lags 0s,300ms,300ms,300ms

interop-life: build ## a pool's life on Prysm and geth
	rm -rf runs/interop-life
	bin/devnet interop --life --slot 2s --out runs/interop-life

whole-key: ## four real operators make a leanXMSS key of 2^18 leaves through a crash, and it signs at its last leaf: half an hour of four cores, and 10 GB of disk
	@$(long)

key-faults: ## kills at every step of a DKG; then replace a dead operator in 316 committees, with one Byzantine operator and with three: nine minutes
	@$(long)

rebalance: build ## plan 40,000 validators in three regions, and rebalance them under load after 30 operators join; wants 32 cores and jq
	bench/rebalance.sh run scenarios/rebalance.yaml runs/rebalance

upgrade: build ## upgrade 600 operators in four waves under load, from the programs in OLD or these; wants 32 cores, an hour and jq
	mkdir -p runs && rm -rf runs/upgrade && bench/upgrade.sh runs/upgrade 600 40000 $(OLD)

histories: ## the pool and the key managers in HISTORIES drawn histories of all kinds: four CPU-hours, so PART=3/20 runs one part
	internal/lab/histories/sweep.sh 2000001 $(HISTORIES) $(PART)

leaving-histories: ## as many of one kind: validators are stopped and freed
	LEAVING=true OUT=runs/leaving-histories internal/lab/histories/sweep.sh 1 $(HISTORIES) $(PART)

upgrade-histories: ## whole operators in HISTORIES drawn upgrades from v0.2.0's folders: three CPU-seconds each
	internal/lab/released/sweep.sh 1 $(HISTORIES)

delegate-histories: ## as many of one kind: a thief of the hot key and a delegated key
	OUT=runs/delegate-histories internal/lab/histories/sweep.sh 900000001 $(HISTORIES) $(PART)

rule-histories: ## as many of one kind: an auto-replace policy and a thief of the hot key
	OUT=runs/rule-histories internal/lab/histories/sweep.sh 1000001 $(HISTORIES) $(PART)

seeds: build ## the deterministic simulation, on the first SEEDS seeds of every range
	bin/devnet soak --first $(SEEDS) --failures 10

wrong-fields: ## every field of every beacon node's answer, wrong in every way: 15 CPU-hours, so PART=3/64 runs one part
	@$(tests) -timeout 0 $@

wrong-fields-sample:
	@$(tests) $@

hostile-fields: ## signed requests and frames with hostile fields, to key managers and log keepers, on new seeds for SOAK
	@$(long)

soak: build ## the quick tests on a new seed, and the deterministic simulation on new seeds of every range, for SOAK
	RAPID_SEED=$$((RANDOM + 2)) $(tests) -lanes busy quick
	bin/devnet soak --for $(SOAK)

model: spin-models go-models ## check the rules of the rounds, of recovery and of the pool exhaustively; needs Spin

deep-blocks: ## the search of model/blocks with three rounds: 48 million states
	@$(long)

deep-marks: ## the longer searches of model/marks: two minutes of one core
	@$(long)

deep-keeper: ## the longer searches of model/keeper
	@$(long)

spin-models:
	model/check.sh

go-models:
	@$(tests) all model

izar: build ## a pool's whole way to the Izar fork, with faults: 14 minutes. EIP=eip-8483.md has that bytecode judge it too
	bin/devnet run scenarios/izar.yaml --out runs/izar
	$(if $(EIP),cd contracts/twin && go run ./judge $(abspath $(EIP)) $(CURDIR)/runs/izar)

contracts: ## the contracts compile to the bytecode that we embed, and their twin agrees with geth; needs npm
	cd contracts && npm ci --ignore-scripts --no-audit --no-fund && node build.js --check
	cd contracts/twin && go mod tidy -diff # a change of the main module's go.mod can leave this one behind
	cd contracts/twin && go run $(LINTER) run --allow-parallel-runners
	cd contracts/twin && go test -count=1 -v ./...

mutants: ## plant bugs, and see each one caught
	mutants/run.sh

mutants-compile: ## see that each planted bug still applies and compiles, and that its test exists: seconds
	mutants/run.sh -compile

fuzz: ## every fuzz target, on FUZZ inputs each
	@grep -rHo --include='*_test.go' '^func Fuzz[A-Za-z]*' cmd internal | while IFS=': ' read -r file _ target; do \
		echo "$$file $$target"; \
		go test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ) "./$$(dirname "$$file")" || exit 1; \
	done

helm: build ## Helm checks the chart, and its pods' commands run with no cluster; needs busybox, and helm or micromamba
	@.ci/helm "$(TOOLS)"
	@$(tests) all deploy

install-test: ## `go install` of the last commit, from a module proxy in a folder, gives programs that know their version
	deploy/try-install.sh

release: ## dist/: static programs and container images for amd64 and arm64, with checksums; needs gcc for both
	deploy/release.sh dist

# The second build has another folder and an empty cache, so it shares nothing with the first.
release-twice:
	rm -rf runs/release
	git clone --quiet . runs/release/clone
	deploy/release.sh runs/release/first & \
	GOCACHE=$(CURDIR)/runs/release/cache runs/release/clone/deploy/release.sh $(CURDIR)/runs/release/second; \
	second=$$?; wait $$! && exit $$second
	rm -rf runs/release/clone runs/release/cache
	cmp runs/release/first/SHA256SUMS runs/release/second/SHA256SUMS

release-test: release-twice ## build the release twice, compare the bytes, and run its programs and its image; needs qemu-user, skopeo and umoci
	@$(tests) $@

clean: ## remove bin/, dist/ and runs/
	rm -rf bin dist runs
