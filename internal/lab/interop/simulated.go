package interop

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// The run of Prysm's client on the simulated chain.
const (
	simulatedValidators = 16
	simulatedEpochSlots = 4
	simulatedRecord     = "chain"
	// By then the validators are active, the client has noticed, and they sit in the sync committee.
	simulatedFirstJudged = (chain.Lookahead + devnet.OpenSyncPeriod) * simulatedEpochSlots
)

// serveSimulated starts the simulated chain with some of the well-known keys, and writes the settings for Prysm's
// client. The caller must call stop, also after an error.
func serveSimulated(ctx context.Context, o Options, s *site, count int) (api port, stop func(), _ error) {
	api = s.nextPort()
	open := devnet.OpenChain{
		Listen: api.address(), Slot: o.Slot, SlotsPerEpoch: simulatedEpochSlots, ActivationEpochs: chain.Lookahead,
		AllDuties: true, Record: s.path(simulatedRecord), Out: s.out,
	}
	serving, cancel := context.WithCancel(ctx)
	var server sync.WaitGroup
	stop = func() {
		cancel()
		server.Wait()
	}
	server.Go(func() {
		if _, err := open.Serve(serving); err != nil {
			s.fail(err)
		}
	})

	keys := make([]tbls.PublicKey, count)
	for i := range keys {
		key, err := genesisKey(index(i))
		if err != nil {
			return api, stop, err
		}
		keys[i] = key.PublicKey()
	}
	err := await(ctx, time.Now().Add(10*time.Second), "the simulated chain", func() error {
		_, err := chain.NewClient(api.address()).Add(ctx, keys)
		return err
	})
	if err != nil {
		return api, stop, err
	}
	return api, stop, s.write("config.yml", simulatedConfig(o.Slot))
}

// runSimulated turns the test round: a validator client that is not ours works against the simulated chain.
func runSimulated(ctx context.Context, o Options, s *site) ([]finding, error) {
	api, stop, err := serveSimulated(ctx, o, s, simulatedValidators)
	defer stop()
	if err != nil {
		return nil, err
	}
	lab := chain.NewClient(api.address())
	client, err := s.startValidator(ctx, clientName, 0, simulatedValidators, "--enable-beacon-rest-api",
		"--beacon-rest-api-provider="+api.url(), "--enable-builder", "--suggested-fee-recipient="+otherFeeRecipient)
	if err != nil {
		return nil, err
	}
	defer client.stop(syscall.SIGTERM)

	end := simulatedFirstJudged + o.Epochs*simulatedEpochSlots
	if err := machine.SleepUntil(ctx, time.Now().Add(time.Duration(end)*o.Slot)); err != nil {
		return nil, err
	}
	stats, err := lab.Finish(ctx)
	if err != nil {
		return nil, err
	}
	return judgeSimulated(s.path(simulatedRecord), stats, end)
}

// simulatedConfig tells Prysm's client what it does not ask a node for.
func simulatedConfig(slot time.Duration) []byte {
	config := fmt.Appendf(nil, "CONFIG_NAME: splitkey-devnet\nPRESET_BASE: mainnet\nSECONDS_PER_SLOT: %d\nSLOT_DURATION_MS: %d\n"+
		"SLOTS_PER_EPOCH: %d\nEPOCHS_PER_SYNC_COMMITTEE_PERIOD: %d\nGLOAS_FORK_VERSION: %v\n",
		slot/time.Second, slot.Milliseconds(), simulatedEpochSlots, devnet.OpenSyncPeriod, ethspec.GloasVersion)
	for i, f := range ethspec.Schedule(0) {
		config = fmt.Appendf(config, "%s_FORK_VERSION: %v\n", strings.ToUpper(f.Name), f.Version)
		if i > 0 {
			config = fmt.Appendf(config, "%s_FORK_EPOCH: %d\n", strings.ToUpper(f.Name), f.Epoch)
		}
	}
	return config
}

func judgeSimulated(dir string, stats chain.Stats, end int) ([]finding, error) {
	var attestations, proposals, syncMessages score
	for _, slot := range stats.Slots[simulatedFirstJudged:min(end, len(stats.Slots))] {
		for into, tally := range map[*score]chain.Tally{&attestations: slot.Attestations, &proposals: slot.Proposals, &syncMessages: slot.SyncMessages} {
			for i := range tally.Owed {
				into.add(duty.Slot(slot.Number), i < tally.Landed)
			}
		}
	}
	accepted, refused, blinded, withBlobs := map[ethspec.Kind]int{}, 0, 0, 0
	count := func(kind ethspec.Kind, verdict string) {
		if verdict == "accepted" {
			accepted[kind]++
		} else if strings.HasPrefix(verdict, "refused") || verdict == "not owed" {
			refused++
		}
	}
	err := errors.Join(
		record.Submissions.Each(dir, func(s record.Submission) { count(ethspec.Kind(s.Kind), s.Verdict) }),
		record.Extras.Each(dir, func(e record.Extra) { count(e.Kind, e.Verdict) }),
		record.Blocks.Each(dir, func(b record.Block) {
			if b.Flaw != "" || b.FeeRecipient.String() != otherFeeRecipient {
				refused++
			} else if b.Blinded {
				blinded++
			} else if b.Blobs > 0 {
				withBlobs++
			}
		}),
	)
	aggregates, contributions := accepted[ethspec.Aggregate], accepted[ethspec.Contribution]
	return []finding{
		find("attestations", attestations.reaches(promised), "%v in time", attestations),
		find("proposals", proposals.reaches(promised), "%v in time", proposals),
		find("sync messages", syncMessages.reaches(promised), "%v in time", syncMessages),
		find("aggregates", aggregates > 0 && contributions > 0, "%d accepted, and %d sync contributions", aggregates, contributions),
		find("blocks", blinded > 0 && withBlobs > 0, "%d blinded, for a registered validator, and %d with their blobs", blinded, withBlobs),
		find("refusals", refused == 0, "%d messages were false, not owed, or paid another than the fee recipient", refused),
		find("slashed", len(stats.Slashed) == 0, "%d validators", len(stats.Slashed)),
	}, err
}
