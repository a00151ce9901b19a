package chain

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func (s *server) genesis(c *call) error {
	return c.sendData(object{
		"genesis_time":            fmt.Sprint(s.chain.Genesis.Unix()),
		"genesis_validators_root": s.network.ValidatorsRoot,
		"genesis_fork_version":    ethspec.GenesisVersion,
	})
}

// Mainnet's thirds of a slot, in basis points.
const (
	ethereumWaitBPS     = 3333
	ethereumDeadlineBPS = 6667
)

// spec is also how operators learn a scenario's timing, and which duties it leaves out.
// SpecOf returns the chain spec that a plan's chain will have, less the genesis time.
func SpecOf(plan *scenario.Plan) duty.ChainSpec {
	world := NewWorld(plan)
	chain := world.Chain(time.Time{}, duty.Network{})
	wait, deadline := dueInBasisPoints(plan)
	return duty.ChainSpec{
		SlotMS:                   uint32(plan.SlotMS),
		SlotsPerEpoch:            uint16(plan.SlotsPerEpoch),
		AttestationDue:           uint16(wait),
		AggregateDue:             uint16(deadline),
		AggregatorsPerCommittee:  uint16(chain.AggregatorsPerCommittee),
		AggregatorsPerSyncSubnet: uint16(chain.AggregatorsPerSyncSubnet),
		SyncCommitteeSize:        uint16(chain.SyncCommitteeSize),
		SyncPeriod:               uint16(world.syncPeriod()),
		CapellaVersion:           chain.CapellaVersion,
	}
}

func dueInBasisPoints(plan *scenario.Plan) (wait, deadline int64) {
	if plan.EthereumTimes {
		return ethereumWaitBPS, ethereumDeadlineBPS
	}
	return basisPoints(plan, plan.WaitMS()), basisPoints(plan, plan.DeadlineMS)
}

func basisPoints(plan *scenario.Plan, ms int64) int64 {
	return (ms*10_000 + plan.SlotMS/2) / plan.SlotMS
}

// gloasSpec returns the keys that Gloas adds to a node's spec. Its times are a quarter shorter.
func (s *server) gloasSpec() map[string]string {
	wait, deadline := dueInBasisPoints(s.Plan)
	shrunk := func(points int64) string { return fmt.Sprint((3*points + 2) / 4) }
	times := s.Plan.GloasTimes()
	return map[string]string{
		"ATTESTATION_DUE_BPS_GLOAS":   shrunk(wait),
		"SYNC_MESSAGE_DUE_BPS_GLOAS":  shrunk(wait),
		"AGGREGATE_DUE_BPS_GLOAS":     shrunk(deadline),
		"CONTRIBUTION_DUE_BPS_GLOAS":  shrunk(deadline),
		"PAYLOAD_DUE_BPS":             fmt.Sprint(basisPoints(s.Plan, times.PayloadDeadline)),
		"PAYLOAD_ATTESTATION_DUE_BPS": fmt.Sprint(basisPoints(s.Plan, times.PayloadAttestationDeadline)),
		"PTC_SIZE":                    fmt.Sprint(ethspec.PayloadCommitteeSize),
		"BUILDER_INDEX_SELF_BUILD":    fmt.Sprint(uint64(ethspec.SelfBuild)),
		"DOMAIN_BEACON_BUILDER":       string(hextext.Encode(ethspec.BeaconBuilder[:])),
		"DOMAIN_PTC_ATTESTER":         string(hextext.Encode(ethspec.PayloadAttester[:])),
		"DOMAIN_PROPOSER_PREFERENCES": string(hextext.Encode(ethspec.ProposerPreferences[:])),
		"DOMAIN_REQUEST_AUTH":         string(hextext.Encode(ethspec.RequestAuth[:])),
	}
}

func (s *server) spec(c *call) error {
	wait, deadline := dueInBasisPoints(s.Plan)
	spec := map[string]string{"CONFIG_NAME": "splitkey-devnet", "PRESET_BASE": "mainnet"}
	for name, number := range map[string]int64{
		"SLOT_DURATION_MS":                         s.Plan.SlotMS,
		"SECONDS_PER_SLOT":                         max(s.Plan.SlotMS/1000, 1),
		"SLOTS_PER_EPOCH":                          int64(s.Plan.SlotsPerEpoch),
		"ATTESTATION_DUE_BPS":                      wait,
		"SYNC_MESSAGE_DUE_BPS":                     wait,
		"AGGREGATE_DUE_BPS":                        deadline,
		"CONTRIBUTION_DUE_BPS":                     deadline,
		"TARGET_AGGREGATORS_PER_COMMITTEE":         int64(s.chain.AggregatorsPerCommittee),
		"TARGET_AGGREGATORS_PER_SYNC_SUBCOMMITTEE": int64(s.chain.AggregatorsPerSyncSubnet),
		"SYNC_COMMITTEE_SUBNET_COUNT":              ethspec.SyncSubnets,
		"EPOCHS_PER_SYNC_COMMITTEE_PERIOD":         int64(s.world.syncPeriod()),
		"SYNC_COMMITTEE_SIZE":                      int64(s.chain.SyncCommitteeSize),
		"SLOTS_PER_HISTORICAL_ROOT":                historicalSlots,
		"MIN_SLASHING_PENALTY_QUOTIENT_ELECTRA":    slashingQuotient,
		"EPOCHS_PER_SLASHINGS_VECTOR":              int64(s.withdrawalDelay() * slashedWaitsLonger),
		"SHARD_COMMITTEE_PERIOD":                   0,
		"MIN_VALIDATOR_WITHDRAWABILITY_DELAY":      int64(s.withdrawalDelay()),
	} {
		spec[name] = fmt.Sprint(number)
	}
	for name, domain := range map[string]ethspec.Domain{
		"BEACON_PROPOSER": ethspec.BeaconProposer, "BEACON_ATTESTER": ethspec.BeaconAttester, "RANDAO": ethspec.Randao,
		"DEPOSIT": ethspec.Deposit, "VOLUNTARY_EXIT": ethspec.VoluntaryExit, "SELECTION_PROOF": ethspec.SelectionProof,
		"AGGREGATE_AND_PROOF": ethspec.AggregateAndProof, "SYNC_COMMITTEE": ethspec.SyncCommittee,
		"SYNC_COMMITTEE_SELECTION_PROOF": ethspec.SyncSelectionProof, "CONTRIBUTION_AND_PROOF": ethspec.ContributionAndProof,
		"APPLICATION_BUILDER": ethspec.ApplicationBuilder,
	} {
		spec["DOMAIN_"+name] = string(hextext.Encode(domain[:]))
	}
	for i, f := range s.network.Forks {
		spec[strings.ToUpper(f.Name)+"_FORK_VERSION"] = f.Version.String()
		if i > 0 {
			spec[strings.ToUpper(f.Name)+"_FORK_EPOCH"] = fmt.Sprint(f.Epoch)
		}
	}
	if s.Plan.HasGloas() {
		maps.Copy(spec, s.gloasSpec())
	}
	return c.sendData(spec)
}

func (s *server) forkSchedule(c *call) error {
	var schedule []object
	for i, f := range s.network.Forks {
		previous := s.network.Forks[max(i-1, 0)]
		if previous.Name == ethspec.Gloas && c.view.dialect().listsUpToGloas {
			break
		}
		schedule = append(schedule, object{"previous_version": previous.Version, "current_version": f.Version, "epoch": fmt.Sprint(f.Epoch)})
	}
	return c.sendData(schedule)
}

func (s *server) stateFork(c *call) error {
	f := s.network.ForkAt(c.stateEpoch())
	previous := s.network.ForkAt(max(f.Epoch, 1) - 1)
	return c.sendState(object{"previous_version": previous.Version, "current_version": f.Version, "epoch": fmt.Sprint(f.Epoch)})
}

// syncing and health are the only endpoints that show a node to be unfit. Like a careless real node, the rest answer as usual.
func syncing(c *call) error {
	return c.sendData(object{
		"head_slot":     fmt.Sprint(c.view.headSlot()),
		"sync_distance": fmt.Sprint(c.view.SyncDistance()),
		"is_syncing":    c.view.under(scenario.Syncing),
		"is_optimistic": c.view.optimistic(),
		"el_offline":    c.view.dialect().deniesExecution,
	})
}

func health(c *call) error {
	if c.view.under(scenario.Syncing) || c.view.optimistic() {
		c.WriteHeader(http.StatusPartialContent)
	}
	return nil
}

func version(c *call) error {
	return c.sendData(object{"version": cmp.Or(c.view.dialect().version, "splitkey-devnet")})
}

// finality answers for every state as for the head.
func (s *server) finality(c *call) error {
	w := s.world
	checkpoint := func(e duty.Epoch) duty.Checkpoint { return duty.Checkpoint{Epoch: e, Root: w.Head(w.firstSlotOf(e))} }
	now := w.epochOf(c.view.headSlot())
	if slot, named := c.stateSlot(); named {
		now = w.epochOf(slot)
	}
	return c.sendState(object{
		"current_justified":  checkpoint(w.Source(now)),
		"previous_justified": checkpoint(w.Source(max(now, 1) - 1)),
		"finalized":          checkpoint(w.Source(w.Source(now))),
	})
}
