package interop

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// The run in which validators come to a pool from Prysm's client, and go back to it.
const (
	leavers          = 4
	mostMissedEpochs = 3
	stopPatience     = 100 // slots
	exportedHistory  = "stopped.json"
)

// leaving is that run. The chain is the simulated one, whose judge hears every signature.
type leaving struct {
	*operators
	api  port
	lab  *chain.Client
	slot time.Duration
}

// runLeaving has Prysm's client run some validators, then a pool, and then a new client with only the pool's history.
// That client starts as soon as it has the history, while the pool still signs.
func runLeaving(ctx context.Context, o Options, s *site) ([]finding, error) {
	api, stop, err := serveSimulated(ctx, o, s, leavers)
	defer stop()
	if err != nil {
		return nil, err
	}
	net := &network{site: s}
	l := leaving{&operators{network: net, program: o.Splitkey}, api, chain.NewClient(api.address()), o.Slot}
	if err := l.arrive(ctx); err != nil {
		return nil, err
	}
	if err := l.makeEmptyDatabase(ctx); err != nil {
		return nil, err
	}
	if err := l.awaitAttestations(ctx, 2); err != nil {
		return nil, fmt.Errorf("the pool: %w", err)
	}
	before, err := l.lab.Overview(ctx)
	if err != nil {
		return nil, err
	}
	s.say("epoch %d: the pool attests, and `splitkey pool stop` runs", before.Epoch)
	client, err := l.leave(ctx)
	if err != nil {
		return nil, err
	}
	defer client.stop(syscall.SIGTERM)
	// The operators keep running beside the client, so that whatever they still sign reaches the judge.
	if err := l.awaitAttestations(ctx, max(o.Epochs, mostMissedEpochs+1)); err != nil {
		return nil, fmt.Errorf("the new client: %w", err)
	}
	for _, running := range l.running {
		running.stop(syscall.SIGKILL)
	}
	if err := l.awaitAttestations(ctx, 2); err != nil {
		return nil, fmt.Errorf("the new client, with no operator left: %w", err)
	}
	return l.judgeLeaving(ctx, before.Epoch)
}

// arrive moves the validators from a first client of Prysm's to a new pool.
func (l leaving) arrive(ctx context.Context) error {
	const first = "first-client"
	client, err := l.startRESTClient(ctx, first, l.api)
	if err != nil {
		return err
	}
	nodeFlag := "--beacon=" + l.api.url()
	err = l.formPool(ctx, []string{nodeFlag}, [][]string{{nodeFlag}, {nodeFlag}, {nodeFlag}, {nodeFlag}})
	if err == nil {
		err = l.awaitAttestations(ctx, 1)
	}
	client.stop(syscall.SIGTERM)
	if err != nil {
		return err
	}
	if err := l.prysmHistory(ctx, first, "export", "--slashing-protection-export-dir=first-history"); err != nil {
		return err
	}
	l.site.say("Prysm's client has stopped, and `splitkey pool import` runs")
	return l.importKeys(ctx, 0, leavers, "--history=first-history/slashing_protection.json")
}

// makeEmptyDatabase starts the new client once with no beacon node, so that it can sign nothing.
// Prysm imports a history only into a database that exists.
func (l leaving) makeEmptyDatabase(ctx context.Context) error {
	client, err := l.startRESTClient(ctx, clientName, l.site.nextPort())
	if err != nil {
		return err
	}
	defer client.stop(syscall.SIGTERM)
	return await(ctx, time.Now().Add(time.Minute), "the new client's database", func() error {
		log, err := os.ReadFile(l.site.path("logs", clientName+".log"))
		if err == nil && !bytes.Contains(log, []byte("Initialized REST connection")) {
			return errors.New("the client has not started")
		}
		return err
	})
}

// leave stops the validators, and starts the new client with nothing but the pool's history.
// It does not wait for the command's end, which comes only after the pool has stopped signing.
func (l leaving) leave(ctx context.Context) (client *service, _ error) {
	args := []string{"pool", "stop", "--keystore-password-file=password", "--export=" + exportedHistory, "--yes"}
	for i := range leavers {
		args = append(args, fmt.Sprintf("keystores/%d.json", i))
	}
	group, both := errgroup.WithContext(ctx)
	group.Go(func() error { return l.mandate(both, args...) })
	group.Go(func() error {
		err := l.site.awaitExportedHistory(both, time.Now().Add(stopPatience*l.slot))
		if err == nil {
			err = l.prysmHistory(both, clientName, "import", "--slashing-protection-json-file="+exportedHistory)
		}
		if err == nil {
			client, err = l.startRESTClient(ctx, clientName, l.api)
		}
		return err
	})
	err := group.Wait()
	return client, err
}

func (s *site) awaitExportedHistory(ctx context.Context, deadline time.Time) error {
	return await(ctx, deadline, "the stop's history", func() error { _, err := os.Stat(s.path(exportedHistory)); return err })
}

func (l leaving) startRESTClient(ctx context.Context, name string, node port) (*service, error) {
	return l.site.startValidator(ctx, name, 0, leavers,
		"--enable-beacon-rest-api", "--beacon-rest-api-provider="+node.url(), "--suggested-fee-recipient="+otherFeeRecipient)
}

// awaitAttestations waits until every validator has landed so many more.
func (l leaving) awaitAttestations(ctx context.Context, count int) error {
	const spareEpochs = 10
	before, err := l.lab.Overview(ctx)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(time.Duration((count+spareEpochs)*simulatedEpochSlots) * l.slot)
	return await(ctx, deadline, "attestations", func() error {
		now, err := l.lab.Overview(ctx)
		for i, v := range now.Validators {
			if v.Attestations.Landed < before.Validators[i].Attestations.Landed+count {
				return fmt.Errorf("validator %d has landed too few", i)
			}
		}
		return err
	})
}

// judgeLeaving counts the epochs without an attestation, from the one in which the stop began.
func (l leaving) judgeLeaving(ctx context.Context, from duty.Epoch) ([]finding, error) {
	end, err := l.lab.Overview(ctx)
	if err != nil {
		return nil, err
	}
	stats, err := l.lab.Finish(ctx)
	if err != nil {
		return nil, err
	}
	type vote struct {
		validator duty.ValidatorIndex
		epoch     duty.Epoch
	}
	landed := map[vote]bool{}
	err = record.Submissions.Each(l.site.path(simulatedRecord), func(s record.Submission) {
		if attestation, isVote := s.Message.(duty.Attestation); isVote && s.Verdict == "accepted" {
			landed[vote{s.Validator, attestation.Target.Epoch}] = true
		}
	})
	mostMissed := 0
	for _, v := range end.Validators {
		missed := 0
		for epoch := from; epoch < end.Epoch; epoch++ {
			if !landed[vote{v.Index, epoch}] {
				missed++
			}
		}
		mostMissed = max(mostMissed, missed)
	}
	erased, eraseErr := l.erasedEverywhere(end)
	return []finding{
		find("missed", mostMissed <= mostMissedEpochs, "at most %d of the epochs %d to %d, by any of %d validators",
			mostMissed, from, end.Epoch-1, len(end.Validators)),
		find("slashed", len(stats.Slashed) == 0, "%d validators", len(stats.Slashed)),
		find("shares", erased, "erased from every operator's vault: %v", erased),
	}, errors.Join(err, eraseErr)
}

func (l leaving) erasedEverywhere(end chain.Overview) (bool, error) {
	var keys []tbls.PublicKey
	for _, v := range end.Validators {
		keys = append(keys, v.PublicKey)
	}
	for i := range l.running {
		held, err := l.holdsAny(operatorDir(i), keys)
		if err != nil || held {
			return false, err
		}
	}
	return true, nil
}

// holdsAny reads the vault of an operator that no longer runs.
func (l leaving) holdsAny(dir string, keys []tbls.PublicKey) (bool, error) {
	folder, err := disk.OS(l.site.path(dir))
	if err != nil {
		return false, err
	}
	contents, err := sharedb.Read(folder, sharedb.File, vault.PasswordOf(password))
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(keys, func(key tbls.PublicKey) bool {
		v, known := contents.Validators.Find(key)
		return known && v.Held()
	}), nil
}
