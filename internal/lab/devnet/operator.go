package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sysmon"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// briefing is what an operator's seams are told, on its standard input. The operator itself sees none of it.
type briefing struct {
	Timetable  *faults.Timetable
	Chain      string
	Zero       time.Time          // when measured slot 0 begins, if the host knows yet
	Record     string             // the folder for its partials; empty to leave them out
	Uses       bool               // its leanXMSS partials go into that record too, as it sends them
	Sent       string             // the folder for the partials that it sends; empty to leave them out
	Verdicts   string             // the folder of sharedVerdicts; empty to verify each proof itself
	SyncedCopy faults.SyncedCopy  // empty for a twin, which no kill touches
	Adversary  *adversaryBriefing // for a Byzantine operator
	TPM        *tpmBriefing       // for an operator that has one

	standstills *faults.Standstills // of a real process that records partials
}

// needsSeams reports whether an operator cannot run as the plain `splitkey run`.
func (s *setup) needsSeams(id uint32) bool {
	timetable := s.timetable(id)
	return !s.NoPartials || timetable.Network.MaxRTTMS() > 0 || len(timetable.Faults) > 0 || s.sharesVerdicts() ||
		s.Plan.HasTPM(id) || s.killsWorkerOf(id)
}

// timetable returns what the seams of an operator must do. Where real packets carry the network's delays and faults,
// the seams leave those out.
func (s *setup) timetable(id uint32) *faults.Timetable {
	own := s.Plan.Faults.Of(id).Where(faults.InProcess)
	t := &faults.Timetable{Operator: id, Faults: own, Network: s.Plan.Network, SlotMS: s.Plan.SlotMS}
	if inNamespaces(s.Plan, s.Virtual) {
		t.Faults = slices.DeleteFunc(own, faults.OnNetwork)
		t.Network = scenario.Default().Network
	}
	return t
}

func (h *host) briefing(id uint32, syncedCopy faults.SyncedCopy) briefing {
	b := briefing{
		Timetable:  h.setup.timetable(id),
		Chain:      h.setup.Chain,
		Zero:       h.zero,
		SyncedCopy: syncedCopy,
		TPM:        h.tpmBriefing(id),
	}
	if !h.setup.NoPartials {
		b.Record, b.Uses = h.Record, h.setup.Plan.HasIzar()
	}
	if h.setup.sharesVerdicts() && h.zero.IsZero() {
		b.Verdicts = h.path(scratchDir, "verdicts")
	}
	if h.setup.stampsPartials() {
		b.Sent = h.path(sentDir)
	}
	if len(b.Timetable.Faults.Doing(scenario.Lie)) > 0 {
		b.Adversary = h.adversaryBriefing()
	}
	return b
}

// work is the worker's part of Operator.
func work(ctx context.Context, dir string, input io.Reader, log io.Writer) error {
	var b briefing
	if err := json.NewDecoder(input).Decode(&b); err != nil || b.Timetable == nil {
		return errors.Join(errors.New("only a devnet's host can start this command, with a timetable on its input"), err)
	}
	config, err := operator.LoadConfig(filepath.Join(dir, operator.ConfigFile))
	if err != nil {
		return err
	}
	sysmon.Slow()
	b.Timetable.RealTime = true
	worker, err := keeper.Attach()
	if err != nil {
		return err
	}
	stopped, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		wait.ForSignal(stopped, worker.Stops)
		stop()
	}()
	ctx, fail := context.WithCancelCause(stopped)
	defer fail(nil)
	if !b.Zero.IsZero() {
		b.Timetable.Start(b.Zero)
	} else if len(b.Timetable.Faults) > 0 {
		go b.learnStart(ctx)
	}
	if b.Record != "" {
		b.standstills = faults.WatchStandstills(ctx)
	}
	logger := config.OpenLog(log)
	defer logger.Close()
	seams, err := b.seams(operator.Seams{FS: disk.Kept}, logger.Logger, fail)
	if err != nil {
		return err
	}
	controls := operator.Controls{Keeper: &worker.Link, Parent: worker}
	if err := operator.Run(ctx, dir, config, readPassword, logger, controls, seams); err != nil || stopped.Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

// seams returns base with the briefing's faults, its adversary and its record of partials. base.FS must be set.
func (b *briefing) seams(base operator.Seams, log *slog.Logger, fail func(error)) (operator.Seams, error) {
	seams := base
	if len(b.Timetable.Faults.Doing(scenario.Clock)) > 0 {
		seams.Now, seams.WatchClock = b.Timetable.Now, nil
	}
	seams.FS = func(dir string) (disk.FS, error) {
		folder, err := base.FS(dir)
		if err != nil {
			return nil, err
		}
		return b.Timetable.FS(folder, dir, b.SyncedCopy)
	}
	seams.Links = b.Timetable.Links(p2p.Open)
	seams.Call = b.Timetable.Call
	if b.TPM != nil {
		seams.TPM = b.TPM.open
	}
	if b.Verdicts != "" {
		seams.Proof = sharedVerdicts(b.Verdicts).check
	}
	if b.Record != "" {
		keep, err := b.keepPartials(b.Record, fail)
		if err != nil {
			return seams, err
		}
		words, err := record.CreateWords(b.Record, b.Timetable.Operator)
		if err != nil {
			return seams, err
		}
		seams.Links = faults.TapAnswers(faults.Tap(seams.Links, b.noteStandstills(keep)), appendTo(words, fail))
		if b.Uses {
			seams.Links = faults.TapLeafWords(seams.Links, b.Timetable.Operator, appendTo(words, fail))
		}
	}
	if b.Uses {
		file, err := record.CreateUses(b.Record, b.Timetable.Operator)
		if err != nil {
			return seams, err
		}
		seams.Links = faults.TapUses(seams.Links, b.Timetable.Operator, appendTo(file, fail))
	}
	if b.Sent != "" {
		keep, err := b.keepPartials(b.Sent, fail)
		if err != nil {
			return seams, err
		}
		seams.Links = faults.TapSent(seams.Links, b.Timetable.Operator, keep)
	}
	if b.Adversary == nil {
		return seams, nil
	}
	err := b.Adversary.wrap(&seams, b.Timetable, log)
	return seams, err
}

// keepPartials starts a file of partials in dir, and returns what adds to it.
func (b *briefing) keepPartials(dir string, fail func(error)) (func(...record.Partial), error) {
	file, err := record.CreatePartials(dir, b.Timetable.Operator) // unbuffered, so it needs no closing
	return appendTo(file, fail), err
}

func (b *briefing) noteStandstills(keep func(...record.Partial)) func(...record.Partial) {
	if b.standstills == nil {
		return keep
	}
	return func(partials ...record.Partial) {
		stood := b.standstills.Latest(time.Now())
		for i := range partials {
			partials[i].StoodMS = stood.Milliseconds()
		}
		keep(partials...)
	}
}

func appendTo[T any](file *record.Appender[T], fail func(error)) func(...T) {
	return func(partials ...T) {
		if err := file.Append(partials...); err != nil {
			fail(fmt.Errorf("recording partials: %w", err))
		}
	}
}

// learnStart asks the chain until it knows when slot 0 begins, and starts the timetable.
func (b *briefing) learnStart(ctx context.Context) {
	client := chain.NewClient(b.Chain)
	for machine.SleepUntil(ctx, time.Now().Add(pollInterval)) == nil {
		if zero, known, _ := startTime(ctx, client); known {
			b.Timetable.Start(zero)
			return
		}
	}
}
