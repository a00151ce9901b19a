SHELL       := bash
.SHELLFLAGS := -o pipefail -c

LINTER := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
SOAK   ?= 10m
# A count, since with a duration Go's fuzzer now and then reports its own deadline as a failure.
FUZZ   ?= 50000x

# Have blst pick its instructions at run time, so that one build runs on any x86-64.
export CGO_CFLAGS ?= -O2 -D__BLST_PORTABLE__
# Without a C compiler, have Go say so, and not that blst lacks a symbol.
export CGO_ENABLED := 1

.PHONY: build help demo test test-scenarios test-clockless test-others race endurance absences lint bench interop key-faults soak model mutants fuzz clean

build: ## bin/splitkey and bin/devnet
	go build -o bin/ ./cmd/...

help: ## this list
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-11s %s\n", $$1, $$2 }' Makefile

demo: build ## a small network with a crash and a Byzantine operator
	bin/devnet run scenarios/demo.yaml --out runs/demo

# The scenarios keep real time and mostly sleep. What reads no clock runs in their pauses, and the rest after them.
CLOCKLESS := base/tbls base/vault core/engine core/qbft keys/dkg keys/migrate lab/adversary lab/audit lab/sim
IN_PAUSES  = $(shell chrt -i 0 true 2>/dev/null && echo chrt -i 0 || echo nice -n 19)
clockless  = $(addprefix github.com/splitkey/splitkey/internal/,$(CLOCKLESS))
# The longest goes first.
others     = $(filter-out $(clockless),$(shell go list ./internal/pool/coordinator ./cmd/... ./internal/...))
# Each group of tests keeps its events for the summary, and shows its results as they come.
TEST_LOGS := runs/test
logged     = | tee $(TEST_LOGS)/$@.json | $(TEST_LOGS)/testsummary

test: ## unit tests, the simulation, and the small scenarios as real processes
	@rm -rf $(TEST_LOGS) && go build -o $(TEST_LOGS)/ ./internal/lab/testsummary
	@status=0; \
	$(MAKE) --no-print-directory -k -j2 test-scenarios test-clockless || status=1; \
	$(MAKE) --no-print-directory test-others || status=1; \
	$(TEST_LOGS)/testsummary $(TEST_LOGS)/*.json && exit $$status

test-scenarios:
	@echo "The scenarios keep real time, and print nothing for some minutes."
	@go test -json -count=1 -timeout 20m ./e2e/ $(logged)

test-clockless:
	@$(IN_PAUSES) go test -json -timeout 20m $(clockless) $(logged)
	@$(IN_PAUSES) go list -export -test $(others) >/dev/null # compiles the other tests

test-others:
	@go test -json -parallel 8 $(others) $(logged)

race: ## the beacon client, the share database, the status port and the key manager, under the race detector
	go test -race $(addprefix ./internal/,eth/beacon keys/sharedb node/monitor node/keymanager)

endurance: ## a rolling restart under load, and 2,048 slots of faults that must leak nothing: half an hour
	go test -count=1 -timeout 1h -v ./e2e/ -run Endurance -endurance $(CURDIR)/runs

absences: ## stop and restart whole committees by signal, for every length and at every phase of a slot: 48 chains at once, for eight minutes
	go test -count=1 -timeout 2h -parallel 64 -v ./e2e/ -run ShortAbsences -every-absence

lint: ## golangci-lint
	go run $(LINTER) run

bench: build ## the timed runs, three seeds each: some two hours of a quiet 32-core machine; needs jq and gnuplot
	bench/all.sh

interop: build ## Prysm's client on our chain, then our operators on Prysm's, for 13 minutes; needs Prysm's programs and geth on PATH
	rm -rf runs/interop runs/interop-simulated
	bin/devnet interop --simulated --slot 2s --out runs/interop-simulated
	bin/devnet interop --out runs/interop $(INTEROP)

key-faults: ## kills at every step of a DKG; then replace a dead operator in 316 committees, with one Byzantine operator and with three: nine minutes
	go test -count=1 -v ./e2e/ -run KillsAtEveryStep -every-victim
	go test -count=1 -v ./e2e/ -run ReplacingADeadOperator -replace ../scenarios/replace-300-seats.yaml
	go test -count=1 -v ./e2e/ -run ReplacingADeadOperator -replace ../scenarios/replace-three-liars.yaml

soak: build ## the deterministic simulation, on new seeds of every range, for SOAK
	bin/devnet soak --for $(SOAK)

model: ## check the round rules and the recovery rules exhaustively; needs Spin
	model/check.sh

mutants: ## plant bugs, and see each one caught
	mutants/run.sh

fuzz: ## every fuzz target, on FUZZ inputs each
	@grep -rHo --include='*_test.go' '^func Fuzz[A-Za-z]*' cmd internal | while IFS=': ' read -r file _ target; do \
		echo "$$file $$target"; \
		go test -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ) "./$$(dirname "$$file")" || exit 1; \
	done

clean: ## remove bin/ and runs/
	rm -rf bin runs
