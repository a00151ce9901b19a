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

.PHONY: helm install-test izar whole-key swtpm restarts old-disks large-old-disks deep-keeper
.PHONY: build help demo test packages commands virtual-tests sweeps scenarios whole-pages virtual-scenarios heads migration day race endurance absences stops lint bench interop key-faults rebalance histories rule-histories leaving-histories seeds wrong-fields hostile-fields soak model spin-models go-models deep-marks mutants mutants-compile contracts fuzz release release-twice release-test clean

build: ## bin/splitkey, bin/splitkey-pool and bin/devnet
	go build -o bin/ ./cmd/...

.PHONY: docs
docs: ## write docs/reference again from the code
	SPLITKEY_WRITE_DOCS=1 go test -count=1 -vet=off -run '^TestReference' $$(dirname $$(grep -rl --include='*_test.go' '^func TestReference' ./cmd ./internal) | sort -u)

help: ## this list
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-18s %s\n", $$1, $$2 }' Makefile

demo: build ## a small network with a crash and a Byzantine operator, and a live page to watch it on
	bin/devnet run scenarios/demo.yaml --out runs/demo --serve

# The tests of e2e/ keep real time, so nothing else runs beside them. `make test` runs only these, which have time to spare.
FIRST_SCENARIOS := tiny|kill-power-loss
FIRST_E2E       := ^TestScenarios$$/^($(FIRST_SCENARIOS))$$|^TestFsync|^TestOperatorsCommands|^TestOperatorGoesOn|^TestThePoolSeesEachCase$$/nodes_stop|^TestThePoolSeesEachCase$$/link

# These try many seeds, or every step of a command, or are slow for another reason. `make sweeps` runs them, so that `make test` fits two cores.
sweep-names := PromisesHold. OneSeedGivesOneTrace NoCrash EachPairOfSeating APolicyWaitsForTheOld RandomHistories NoSecondImport WrongFields$$ \
	ATrueSumThatOneMemberHas ANodeThatCannotCheckASum NoLiarsOffers ALargeFarCommitteeLands \
	ACommitteeNamesMoreRightHeads ACommitteeThatIsStoppedAndStarted EachFaultShowsInEachView AddingAndRemovingNodes \
	ASnapshotOfAProcessThatCarriedOn FarCommittees TheTableTakesConstantTime NoLeaderTakesTheFees SeedsThat \
	TheBriefsShare FoundScenarios OneMemberCannotUseUpAnothers ASecondPoolCannotKeepANewValidator AStartDoesNotWaitFor \
	ARefreshDoesNotBringAnEnded AMemberThatHasStoppedServing OneMemberDoesNotBlockItsOwn OldSharesStopOnce \
	AMemberWhoseNodeIsUpgradedLate OneRelayCannotKeep ASecondPoolCannotSwell \
	ALiarThatRepeatsPackets DrawnOldDisks DrawnVerdicts OneHistoryOfEachKind EachReleasesFolders TheMigrationFinishes \
	ACertificateThatTurnsUp AMigrationErasesNoShares AFormerGuardiansWordDoesNot ARestoredPoolDoesNotMigrate \
	AMigratedPoolImportsNothing ADraftOfTheMigration AMigrationKeepsNoHotKey AHaltThatTheMembers AfterAMigration DrawnUpgrades \
	AnAcceptedKeysFormerMembers ExecutionNodesFailBetween AnOpeningThatLacksAStop AKeyWhoseMoveIsLeftOut ThreeFloodsFill ARestartAtEachStepCosts ABatchIsKeptOnly \
	APagedVaultSurvivesAny ALiarInAnySeatStopsNoLeaf AMigrationFromAStaleFolder ALoneBidThatOnlySome FStallingLeadersLeave \
	SlowChecksCostNoSum SplitHeadsLandWithFDead ThreeHeadsBesideDead ALineThatHasEndedWaits ALateHandoverOfLiars APoolThatHasMovedMany \
	AnErasureThatIsTooLong FloodsThatBeginApart ALieAtEachStepIsCaught \
	NoRestartRestoreOrVouchRevives OneLiarCannotHaveAKeyHalted MembersThatUpgradeTogether NoLiesAndRestores AViewFitsAnyChains EachLieIsBeatenThoughTheHeads \
	ReconcileRefusesUpToF EachLieInABatchIsCaught TwoLiarsOfSevenThatEcho EachReleasesBackupRestores ALiarThatTellsTwoOffers \
	EachLieIsToldAndBeaten ALieInABatchCosts ALiarThatCoversItsTracks EachBranchStaysAsAMapWas APoolOfMadeUpKeysGets \
	EveryCommandMeetsEveryTrouble DrawnPoolsPassTheCheck AFullLogStaysWithinItsRoom InDrawnOutages DrawnPoolsOfWhole EachCommandGoesByEachStanding \
	APoolThatListsAnothersOperators OnFastLinksNoCrashOfTheLeader CertificatesOfThisBuildVerify
tests-named = ^Test($(subst $() ,|,$(strip $(1))))
SWEEPS := $(call tests-named,$(sweep-names))

# These run a pool's commands one after another, on a chain that keeps real time. `make commands` runs them.
command-names := APoolsCommandsCanBeRepeated APoolsCommandKeepsWhat APoolIsToldWhatItsCommandsLeave AStopReleasesAKeyForAnotherPool \
	OneKeystoreIsNotImportedIntoTwoPools AnExitsDraftKeepsItsFlags
COMMANDS := $(call tests-named,$(command-names))

# These packages run whole operators or key managers in virtual time, in hundreds of tests that each take a second or so.
# `make test` runs the tests that are named here, and `make virtual-tests` the others.
VIRTUAL := ./internal/lab/virtual ./internal/pool/coordinator ./internal/lab/histories
first-virtual-names := AnOfflineGuardianDelegates ACalmNetworkLands AMemberWithAnOldStore TwoClocksThatAreAMinute AnOperatorRefusesANodeOfAnother \
	ASpareNodeTakesOver ThePoolReplacesADeadOperator AScenariosEventsAreCarriedOut \
	MembersThatKnowNoPool AKeySignsAgainAfterARestore AStoppedValidatorAttests AnExitOfFuluAndAnExitOfGloas \
	ARelayedLinkBecomesDirect SettingsChangeWithNoRestart EveryConcernHasAFault TheBudgetOf \
	ALifeFromPlanToExit Import$$ BadInputLosesNothing SamplesAreRead StepsOutOfOrder Stop$$ ATopUpGoesTo \
	AGuardianOfTwoOfThree AMenderReplacesTheDeadAfter AnOlderOrLostStore ADealerOfBadShares HistoriesOfLeaving$$
FIRST_VIRTUAL := $(call tests-named,$(first-virtual-names))

# go-test NAME,ARGUMENTS shows each package's result as it comes, and keeps the events for the summary.
# Between begin-tests and end-tests a failure stops nothing, and fails the target at the end.
TEST_LOGS   = runs/$@
begin-tests = rm -rf $(TEST_LOGS) && go build -o $(TEST_LOGS)/ ./internal/lab/testsummary || exit; status=0
go-test     = go test -json $(2) | tee $(TEST_LOGS)/$(1).json | $(TEST_LOGS)/testsummary || status=1
end-tests   = $(TEST_LOGS)/testsummary $(TEST_LOGS)/*.json && exit $$status

# A larger heap spares the compiler and the tests much of their garbage collection. `make lint` runs go vet.
# Many tests wait, so even two cores take four packages at once.
quickly       = -timeout 30m -vet=off -parallel 8 -p $$(($$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN) + 2))
not-virtual   = $$(go list ./cmd/... ./internal/... | grep -vxF "$$(go list $(VIRTUAL))")
test-packages = export GOGC=300; \
	$(call go-test,packages,$(quickly) -skip '$(SWEEPS)|$(COMMANDS)' $(not-virtual)); \
	$(call go-test,virtual,$(quickly) -run '$(FIRST_VIRTUAL)' $(VIRTUAL)); \
	unset GOGC

swtpm:
	@.ci/swtpm "$(TOOLS)"

test: swtpm ## unit tests, the simulation, and a few tests of whole operators, in virtual time and as real processes
	@$(begin-tests); \
	$(test-packages); \
	echo "A few scenarios follow, in real time: about a minute."; \
	$(call go-test,e2e,-timeout 30m -vet=off -count=1 ./e2e/ -run '$(FIRST_E2E)'); \
	$(end-tests)

packages: swtpm ## the part of `make test` that starts no real operator
	@$(begin-tests); $(test-packages); $(end-tests)

commands: ## the long tests of a pool's commands, which `make test` leaves out: two minutes
	@$(begin-tests); $(call go-test,commands,-timeout 30m -run '$(COMMANDS)' ./cmd/splitkey); $(end-tests)

virtual-tests: ## the tests of whole operators in virtual time that `make test` and `make sweeps` leave out: a quarter of an hour of one core
	@$(begin-tests); $(call go-test,virtual,-count=1 -timeout 1h -run '$(NAMED)' -skip '$(SWEEPS)|$(FIRST_VIRTUAL)' $(VIRTUAL)); $(end-tests)

sweeps: ## the tests that try many seeds, or a crash at every step, and other slow ones: half an hour of one core
	@$(begin-tests); \
	$(call go-test,fields,-timeout 30m ./internal/lab/virtual -run '^TestWrongFields$$' -wrong-fields-sample 8); \
	$(call go-test,sweeps,-timeout 30m -run '$(SWEEPS)' ./cmd/... ./internal/...); \
	$(end-tests)

# The scripts and walk-throughs derive keys in bursts, and the tests that run alone measure a link or take all the processor that they can get.
# So neither part shares its cores with the tests that keep short slots.
SCRIPTS := ^TestScript|WalkThrough$$
ALONE   := ^TestAnOperatorStaysSmallAndSignsThroughAFloodOfLines|^TestFloodsDoNot|^TestPackets|^TestThePoolSeesEachCase|^TestOneMissingShare
PARTS   ?= slots scripts alone

# With AFTER_TEST=yes, what `make test` has run is not run again.
done-already := $(if $(AFTER_TEST),$(FIRST_E2E),^$$)
part-slots   := -skip '$(SCRIPTS)|$(ALONE)|$(done-already)'
part-scripts := -run '$(SCRIPTS)'
part-alone   := -run '$(ALONE)' -skip '$(done-already)'

scenarios: swtpm ## every test with real processes, as many at once as the cores can carry; the largest needs more than two cores
	@$(begin-tests); \
	$(foreach part,$(PARTS),$(call go-test,$(part),-timeout 3h -count=1 ./e2e/ $(part-$(part)));) \
	$(end-tests)

whole-pages: ## the pool's walk-through in one run, where `make scenarios` runs its parts side by side: seven minutes
	go test -count=1 -timeout 30m ./e2e/ -run PoolsWalkThrough -whole-pages

virtual-scenarios: ## the fault scenarios again, as whole operators in virtual time: a quarter of an hour of one core
	@$(begin-tests); \
	$(call go-test,faults,-count=1 -timeout 1h ./internal/lab/virtual -run ScenarioFiles -scenarios 'scenarios/faults/*.yaml'); \
	$(end-tests)

heads: ## our right heads beside a plain client's, on 20 seeds of mainnet's traffic in virtual time: three minutes of one core
	go test -count=1 -timeout 1h -v ./internal/lab/virtual -run MoreRightHeads -mainnet-seeds 20

migration: ## pools of the earlier releases' real programs upgrade and migrate with 256 validators each, through kills: six minutes
	go test -count=1 -timeout 1h -v ./e2e/ -run '^TestScriptAPool.*Migrates' -long-migration

day: ## seven whole operators for a day of chain in virtual time, with restarts, a resharing and a liar: three minutes
	go test -count=1 -timeout 1h -v ./internal/lab/virtual -run SevenOperators -epochs 225

# Go 1.26's race detector crashes if two goroutines run due timers of one synctest bubble at once (Go's issue 78156).
# So the packages with bubbles get one processor. The detector goes by the order of events, and needs no second one.
ONE_PROCESSOR := -race -timeout 30m -exec 'env GOMAXPROCS=1'
RACE_PRONE    := ^Test(TheGateWeighsTheEvidence|TheSearchForAnAbsentPeer|EverybodyIsToldThatANodeRefuses|EveryCommandReachesAHostedNode)

race: ## the beacon client, the share database, the status port, the key manager and the log keeper, under the race detector
	@$(begin-tests); \
	$(call go-test,threads,-race ./internal/keys/sharedb ./internal/node/monitor); \
	$(call go-test,bubbles,$(ONE_PROCESSOR) -skip '$(SWEEPS)' ./internal/eth/beacon ./internal/node/keymanager ./internal/node/logkeeper); \
	$(call go-test,chosen,$(ONE_PROCESSOR) -run '$(RACE_PRONE)' ./internal/base/forwarder ./cmd/splitkey ./internal/pool/coordinator); \
	$(end-tests)

endurance: ## a rolling restart under load, and 2,048 slots of faults that must leak nothing: half an hour
	go test -count=1 -timeout 1h -v ./e2e/ -run Endurance -endurance $(CURDIR)/runs

absences: ## stop and restart whole committees by signal, for every length and at every phase of a slot: 48 chains at once, for eight minutes
	go test -count=1 -timeout 2h -parallel 64 -v ./e2e/ -run ShortAbsences -every-absence

stops: ## stop and start a whole committee at every phase of an epoch, in virtual time: 896 runs, nine minutes on five cores
	go test -count=1 -timeout 1h ./internal/lab/virtual/ -run StoppedAndStarted -every-phase

restarts: build swtpm ## spell.yaml and edge.yaml with kills of machines, of workers alone, and of machines with TPMs: 20 minutes
	bench/restarts.sh scenarios/spell.yaml runs/spell --keys dealer
	bench/restarts.sh scenarios/edge.yaml runs/edge --keys dealer

old-disks: ## each small scenario with a lost disk or bait, with and without keepers and TPMs, in virtual time
	go test -count=1 -timeout 1h -v ./internal/lab/virtual -run SeedsThatLoseDisks -every-old-disk

large-old-disks: ## the same for those of up to 4,000 validators
	go test -count=1 -timeout 12h -v ./internal/lab/virtual -run SeedsThatLoseDisks -large-old-disks

lint: ## golangci-lint
	go run $(LINTER) run --allow-parallel-runners

bench: build ## the timed runs, three seeds each: some two hours of a quiet 32-core machine; needs jq and gnuplot
	bench/all.sh

interop: build ## Prysm's client on our chain, then our operators on Prysm's, then beside its client, then a pool's life on geth: an hour; needs Prysm's programs and geth on PATH
	rm -rf runs/interop runs/interop-simulated runs/interop-rewards runs/interop-life
	bin/devnet interop --simulated --slot 2s --out runs/interop-simulated
	bin/devnet interop --out runs/interop $(INTEROP)
	bin/devnet interop --out runs/interop-rewards --epochs 4 --lags 0s,300ms,300ms,300ms
	bin/devnet interop --life --slot 2s --out runs/interop-life

whole-key: ## four real operators make a leanXMSS key of 2^18 leaves through a crash, and it signs at its last leaf: half an hour of four cores, and 10 GB of disk
	go test -count=1 -v ./e2e/ -run ACeremonysKey -ceremony-leaves 262144 -timeout 3h

key-faults: ## kills at every step of a DKG; then replace a dead operator in 316 committees, with one Byzantine operator and with three: nine minutes
	go test -count=1 -v ./e2e/ -run KillsAtEveryStep -every-victim -timeout 30m
	go test -count=1 -v ./e2e/ -run ReplacingADeadOperator -replace ../scenarios/replace-300-seats.yaml
	go test -count=1 -v ./e2e/ -run ReplacingADeadOperator -replace ../scenarios/replace-three-liars.yaml

rebalance: build ## plan 40,000 validators in three regions, and rebalance them under load after 30 operators join; wants 32 cores and jq
	bench/rebalance.sh run scenarios/rebalance.yaml runs/rebalance

histories: ## the pool and the key managers in HISTORIES drawn histories of all kinds: four CPU-hours, so PART=3/20 runs one part
	internal/lab/histories/sweep.sh 2000001 $(HISTORIES) $(PART)

leaving-histories: ## as many of one kind: validators are stopped and freed
	LEAVING=true OUT=runs/leaving-histories internal/lab/histories/sweep.sh 1 $(HISTORIES) $(PART)

.PHONY: upgrade-histories
upgrade-histories: ## whole operators in HISTORIES drawn upgrades from v0.2.0's folders: three CPU-seconds each
	internal/lab/released/sweep.sh 1 $(HISTORIES)

.PHONY: delegate-histories
delegate-histories: ## as many of one kind: a thief of the hot key and a delegated key
	OUT=runs/delegate-histories internal/lab/histories/sweep.sh 900000001 $(HISTORIES) $(PART)

rule-histories: ## as many of one kind: an auto-replace policy and a thief of the hot key
	OUT=runs/rule-histories internal/lab/histories/sweep.sh 1000001 $(HISTORIES) $(PART)

seeds: build ## the deterministic simulation, on the first SEEDS seeds of every range
	bin/devnet soak --first $(SEEDS) --failures 10

wrong-fields: ## every field of every beacon node's answer, wrong in every way: 15 CPU-hours, so PART=3/64 runs one part
	go test ./internal/lab/virtual -run '^TestWrongFields$$' -timeout 0 -wrong-fields $(PART)

hostile-fields: ## signed requests and frames with hostile fields, to key managers and log keepers, on new seeds for SOAK
	go test -count=1 -timeout 0 -v ./internal/pool/coordinator -run HostileFields -hostile-for $(SOAK)

soak: build ## the deterministic simulation, on new seeds of every range, for SOAK
	bin/devnet soak --for $(SOAK)

model: spin-models go-models ## check the rules of the rounds, of recovery and of the pool exhaustively; needs Spin

deep-marks: ## the longer searches of model/marks: two minutes of one core
	go test -count=1 -timeout 1h -v ./model/marks -run RulesHold -deep

deep-keeper: ## the longer searches of model/keeper
	go test -count=1 -timeout 2h -parallel 1 -v ./model/keeper -run 'RulesHold|Walks' -deep

spin-models:
	model/check.sh

go-models:
	@$(begin-tests); $(call go-test,models,-count=1 -timeout 30m ./model/...); $(end-tests)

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
	@$(begin-tests); $(call go-test,chart,-count=1 ./deploy/helm); $(end-tests)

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
	@$(begin-tests); $(call go-test,released,-count=1 ./e2e/ -run Released -release $(CURDIR)/runs/release/first); $(end-tests)

clean: ## remove bin/, dist/ and runs/
	rm -rf bin dist runs
