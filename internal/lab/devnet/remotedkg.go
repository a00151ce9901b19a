package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/devnet/parcel"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// This file has the DKG of a run on several machines. The pool runs on the chain's machine, before the chain.
// So a host knows that the keys are made once the chain answers.
//
// The lab needs some vaults on other machines than their operators': a liar uses its accomplices' shares, and Gather
// makes the selection proofs. After the DKG those vaults travel through the depot.

// Keys has the operators of the run prepared in dir make their validators. It first waits until all of them listen.
func Keys(ctx context.Context, dir string, timeout time.Duration, out io.Writer) error {
	s, err := loadSetup(dir)
	if err != nil {
		return err
	}
	if !s.DKG {
		return fmt.Errorf("a dealer has made the keys of %s: prepare it with --keys dkg, or start the chain", dir)
	}
	if err := awaitOperators(ctx, dir, s, timeout, out); err != nil {
		return err
	}
	return createKeysBeforeGenesis(ctx, Job{Plan: s.Plan, Dir: dir, Out: out}, s.Chain, sockets.TCP)
}

// awaitOperators returns once every operator's port takes a call.
func awaitOperators(ctx context.Context, dir string, s *setup, timeout time.Duration, out io.Writer) error {
	records, err := loadRecords(dir, s.Plan.OperatorIDs())
	if err != nil {
		return err
	}
	listens := make([]bool, len(records))
	var listening atomic.Int64
	dialer := net.Dialer{Timeout: requestTimeout}
	for began := time.Now(); ; {
		_ = inParallel(ctx, everyone(s.Plan), func(id uint32) error {
			if listens[id-1] {
				return nil
			}
			if conn, err := dialer.DialContext(ctx, "tcp", records[id-1].Address); err == nil {
				listens[id-1] = true
				listening.Add(1)
				_ = conn.Close()
			}
			return nil
		})
		if int(listening.Load()) == len(records) {
			return nil
		}
		state := fmt.Sprintf("%d of %d operators listen", listening.Load(), len(records))
		if time.Since(began) > timeout {
			return fmt.Errorf("only %s after %v: run `devnet host` on every machine", state, timeout)
		}
		say(out, "Waiting: %s", state)
		if err := machine.SleepUntil(ctx, time.Now().Add(progressInterval)); err != nil {
			return err
		}
	}
}

// awaitKeys returns once the operators have made their validators, and the lab's vaults are where they are needed.
func (cfg HostConfig) awaitKeys(ctx context.Context, s *setup) error {
	say(cfg.Out, "Waiting for `devnet keys`, and then for `devnet chain`")
	client := chain.NewClient(s.Chain)
	err := cfg.retry(ctx, func() error {
		_, _, err := startTime(ctx, client)
		return err
	})
	if err != nil {
		return fmt.Errorf("the chain has not answered for %v; a large DKG needs a longer --timeout: %w", cfg.Timeout, err)
	}
	if err := cfg.handInVaults(ctx, s); err != nil {
		return err
	}
	if len(s.liarsAmong(cfg.Operators)) == 0 {
		return nil
	}
	unpack := func(answer io.Reader) error { return replaceVaults(answer, cfg.Dir, s.liarsAmong(everyone(s.Plan))) }
	return cfg.retry(ctx, func() error { return cfg.callDepot(ctx, http.MethodGet, vaultsPath, nil, unpack) })
}

// retry calls try until it succeeds, or the timeout has passed.
func (cfg HostConfig) retry(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		if err == nil || time.Since(began) > cfg.Timeout {
			return err
		}
		if err := machine.SleepUntil(ctx, time.Now().Add(pollInterval)); err != nil {
			return err
		}
	}
}

// vaultsPath follows a host's path at the depot.
const vaultsPath = "/vaults"

func (cfg HostConfig) handInVaults(ctx context.Context, s *setup) error {
	body, packed := io.Pipe() // the request closes it
	go func() { packed.CloseWithError(parcel.Pack(packed, cfg.Data, vaultsOf(s.labVaults(cfg.Operators))...)) }()
	return cfg.callDepot(ctx, http.MethodPut, vaultsPath+"?run="+s.ID.String(), body, func(io.Reader) error { return nil })
}

func (d *depot) takeInVaults(_ http.ResponseWriter, r *http.Request, operators Range) error {
	if r.URL.Query().Get("run") != d.setup.ID.String() {
		return errAnotherRun
	}
	ids := d.setup.labVaults(operators)
	if err := replaceVaults(r.Body, d.dir, ids); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, id := range ids {
		d.freshVaults[id] = true
	}
	return nil
}

// handOutVaults sends the vaults of all Byzantine operators, once their hosts have handed them in.
func (d *depot) handOutVaults(w http.ResponseWriter, _ *http.Request, _ Range) error {
	liars := d.setup.liarsAmong(everyone(d.setup.Plan))
	if !d.hasFreshVaults(liars) {
		http.Error(w, "a host has yet to hand in its vaults", http.StatusServiceUnavailable)
		return nil
	}
	return parcel.Pack(w, d.dir, vaultsOf(liars)...)
}

func (d *depot) hasFreshVaults(ids []uint32) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, id := range ids {
		if !d.freshVaults[id] {
			return false
		}
	}
	return true
}

// labVaults returns those of some operators whose shares the lab needs.
func (s *setup) labVaults(operators Range) (ids []uint32) {
	if !s.Plan.HasExtras() {
		return s.liarsAmong(operators)
	}
	for id := range operators.each {
		ids = append(ids, id)
	}
	return ids
}

func (s *setup) liarsAmong(operators Range) (ids []uint32) {
	gang := s.Plan.Byzantine()
	for id := range operators.each {
		if gang[id] {
			ids = append(ids, id)
		}
	}
	return ids
}

// vaultsOf returns where a prepared folder has some operators' vaults.
func vaultsOf(ids []uint32) (paths []string) {
	for _, id := range ids {
		paths = append(paths, filepath.Join(record.OperatorDir("", id), sharedb.File))
	}
	return paths
}

// replaceVaults puts some operators' vaults from a parcel into a prepared folder. Each changes whole or not at all.
func replaceVaults(packed io.Reader, dir string, ids []uint32) (err error) {
	unpacked, err := os.MkdirTemp(dir, "vaults-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(unpacked)) }()
	if err := parcel.Unpack(packed, unpacked); err != nil {
		return err
	}
	for _, path := range vaultsOf(ids) {
		if err := os.Rename(filepath.Join(unpacked, path), filepath.Join(dir, path)); err != nil {
			return err
		}
	}
	return nil
}
