package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
	"github.com/splitkey/splitkey/internal/pool/migration"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// syncLogs reads the lane. If that shows no opening, the command first asks the operators for the witnesses' log, once.
// So a pool works before its migration, and any copy of its folder finds the lane afterwards.
func (c *command) syncLogs(ctx context.Context, sources logcopy.Sources) error {
	err := c.log.Sync(ctx, c.Execution, sources)
	for end := poolstate.WantedEnd(err); !c.State().Opened && !c.soughtEnds[end]; end = poolstate.WantedEnd(err) {
		c.soughtEnds[end] = true
		if err := c.readOldLog(ctx, end, nil); err != nil {
			return err
		}
		err = c.log.Sync(ctx, c.Execution, sources)
		if !errors.Is(err, poolstate.ErrOldLog) && !c.State().Unexplained() {
			continue
		}
		if scout, _ := c.log.Scout(ctx); scout != nil && len(scout.Operators) > 0 { // a part of the lane may do
			if err := c.readOldLog(ctx, end, scout.Operators); err != nil {
				return err
			}
			err = c.log.Sync(ctx, c.Execution, sources)
		}
	}
	if errors.Is(err, poolstate.ErrOldLog) {
		return fmt.Errorf("%w. %s", err, migration.FindOldLog)
	}
	return err
}

// readOldLog goes by the old log up to an entry, or with zero by the furthest copy.
func (c *command) readOldLog(ctx context.Context, end manifest.Digest, others []manifest.OperatorRecord) (err error) {
	c.Progress("reading the witnesses' log", 0, 1)
	ours, err := c.log.OldLog()
	if err != nil {
		return err
	}
	copies := [][]poollog.Decided{ours}
	if published, err := clusterfile.Load(c.folder.Path(folder.ClusterFile)); err == nil { // or the operators have it all
		copies = append(copies, published.Old)
	}
	if c.oldLog, err = migration.ReadBeyond(ctx, c.Definition(), c.readerOf, others, end, copies...); err != nil {
		return err
	}
	if c.oldLog.State.Entry == c.State().OldEnd {
		return nil
	}
	return c.log.Rebase(c.oldLog.Entries)
}

// readerOf returns a caller of some operators, with the key of those who may only read.
func (p *Pool) readerOf(operators manifest.Roster) calls.Caller {
	caller := p.Caller()
	caller.Key = manifest.ReaderKey(caller.Pool)
	for id, logged := range operators {
		caller.Operators[id] = p.folder.Latest(logged)
	}
	return caller
}

// Unmigrated returns what the last command has heard of the witnesses' log, or nil if the pool's log is on the chain.
func (p *Pool) Unmigrated() *migration.OldLog {
	if p.State().Opened {
		return nil
	}
	return p.oldLog
}

// Migrate moves the pool's log from its witnesses to the chain, and waits until that is final. A pool that is
// migrated gets only what it lacks of a new hot key and an epilogue. It calls announce once nothing stands in the way.
//
// The pool always gets a new hot key. The old log does not show a revocation, and those who knew of one may be gone.
func (p *Pool) Migrate(ctx context.Context, choices migration.Choices, cost vault.Cost, announce func(*migration.OldLog)) error {
	err := p.migrate(ctx, choices, cost, announce)
	if p.State().Opened { // perhaps by another run, whose opening halts other keys
		err = errors.Join(migration.CheckStopped(p.State(), choices.Stopped), err)
	}
	return err
}

func (p *Pool) migrate(ctx context.Context, choices migration.Choices, cost vault.Cost, announce func(*migration.OldLog)) error {
	if !p.Definition().HasOldLog() {
		return errors.New("this pool began on the chain, and has nothing to migrate")
	}
	c := p.newCommand(ctx)
	if err := cmp.Or(c.read(), c.log.CheckCurrent()); err != nil {
		return err
	}
	old := c.Unmigrated()
	if old == nil {
		return c.migrateAgain(cost)
	}
	if c.State().Unexplained() {
		return fmt.Errorf("%w, and nothing was changed. This folder and the operators that answer may be from old backups: "+
			"bring back one operator, or a copy of this folder, from after the last change of witnesses or guardian",
			poolstate.ErrLaneUsed)
	}
	if err := c.catchWitnessesUp(); err != nil {
		return err
	}
	old = c.oldLog
	if err := old.CheckTakeovers(p.folder.Path(), p.guardianFiles); err != nil {
		return err
	}
	c.Progress("asking the members", 0, 1)
	order, err := old.Opening(ctx, p.folder.Store, c.State().EpochAt(time.Now()), choices, c.votingKeys)
	if err != nil {
		return err
	}
	if err := old.CheckStops(order, choices.Owned, c.Payment.ExportTo != ""); err != nil {
		return err
	}
	announce(old)
	hotKey, err := p.folder.MakeMigrationKey(cost)
	if err != nil {
		return err
	}
	order.HotKey = mandate.Ed25519(hotKey)
	err = c.orderWithEpilogue(mandate.Order{OpenLane: order}, old)
	if errors.Is(err, poolstate.ErrOpened) { // by a rival, or by a run that was killed
		return p.newCommand(ctx).migrateAgain(cost)
	}
	return err
}

// catchWitnessesUp gives the log to witnesses that are behind, and waits for up to two epochs until they have signed its end.
func (c *command) catchWitnessesUp() (err error) {
	if c.oldLog.IsEnded() || !c.oldLog.OfferToWitnesses(c.ctx) {
		return nil
	}
	spec := c.Definition().ChainSpec
	for slots := 0; err == nil && !c.oldLog.IsEnded() && slots < 2*int(spec.SlotsPerEpoch); slots++ {
		wait.Sleep(c.ctx, time.Duration(spec.SlotMS)*time.Millisecond)
		err = c.readOldLog(c.ctx, manifest.Digest{}, nil)
	}
	if err != nil {
		return err
	}
	return c.read()
}

// orderWithEpilogue has the guardian sign an order that names a new hot key, and the dead end that this key then sends.
func (c *command) orderWithEpilogue(order mandate.Order, old *migration.OldLog) error {
	deadEnd := c.signedDeadEnd(old)
	if err := c.foreseeEpilogue(deadEnd); err != nil {
		return err
	}
	err := c.order(just(order))
	if unsigned, isUnsigned := errors.AsType[*UnsignedError](err); isUnsigned {
		unsigned.File.DeadEnd, unsigned.File.StopsAreNamed = deadEnd, order.OpenLane != nil
	}
	if err != nil {
		return err
	}
	return c.finishMigration(deadEnd)
}

// migrateAgain is for a lane that is open: an earlier run may have been killed before its epilogue, or have written none.
//
// An opening by v0.3.0 may name a revoked hot key, and looks like ours. So its key stays only if this folder has made it, or
// the lane has a dead end. A thief cannot sign that, and we send it only after a new key.
func (c *command) migrateAgain(cost vault.Cost) error {
	scout, err := c.log.Scout(c.ctx)
	if err != nil {
		return err
	}
	hotKey := c.State().HotKey
	isNew := hotKey.Number > 0 || c.folder.IsMigrationKey(hotKey.Key)
	if scout.DeadEnd != nil || isNew && len(c.guardians) == 0 {
		return c.finishMigration(nil)
	}
	if err := c.readOldLog(c.ctx, c.State().OldEnd, nil); err != nil {
		return err
	}
	if isNew {
		return c.finishMigration(c.signedDeadEnd(c.oldLog))
	}
	key, err := c.folder.MakeMigrationKey(cost)
	if err != nil {
		return err
	}
	return c.orderWithEpilogue(c.State().NewHotKey(key, time.Now()), c.oldLog)
}

// ApplyOpening is Apply for a migration that was signed on other machines. Owned is as in migration.Choices.
func (p *Pool) ApplyOpening(ctx context.Context, signed *mandatefile.File, owned []tbls.PublicKey) error {
	if err := p.With(Options{owned: owned}).Apply(ctx, signed); err != nil {
		return err
	}
	deadEnd := signed.DeadEnd
	if opening := signed.Mandates[0].OpenLane; opening != nil && opening.HotKey.Ed25519 != p.State().HotKey.Key {
		deadEnd = nil // another opening has landed, whose hot key migrateAgain must judge
	}
	return p.newCommand(ctx).finishMigration(deadEnd)
}

// checkDraftedOpening holds an opening that was signed elsewhere to what is known today.
func (c *command) checkDraftedOpening(file mandatefile.File) error {
	for _, m := range file.Mandates {
		old := c.Unmigrated()
		if m.OpenLane == nil || old == nil {
			continue
		}
		if !file.StopsAreNamed {
			return fmt.Errorf("%w: an earlier release has made it, which could bring a stopped key back. Run `splitkey pool migrate` again",
				migration.ErrStaleDraft)
		}
		if err := old.CheckStops(m.OpenLane, c.options.owned, c.Payment.ExportTo != ""); err != nil {
			return err
		}
		if err := old.CheckDraft(c.ctx, c.folder.Store, m.OpenLane, c.votingKeys); err != nil {
			return err
		}
	}
	return nil
}

// Halt is a key that the migration has halted.
type Halt struct {
	Key tbls.PublicKey
	// Unconfirmed is empty once 2f+1 members have stopped for good. Until then it has those that have not said so.
	// It says nothing of holders that the log does not name.
	Unconfirmed        []cluster.OperatorID
	MayHaveBeenStopped bool
}

// Halts asks the members of each halted key whether they have stopped.
func (p *Pool) Halts(ctx context.Context) (halts []Halt) {
	halted := slices.Collect(p.State().Like(func(v *validator) bool { return v.Halted }))
	var keys survey.Snapshot
	p.newCommand(ctx).ask(func(conns *calls.Conns) { keys = survey.Holdings(conns, halted) })
	for _, v := range halted {
		halts = append(halts, Halt{v.PublicKey, migration.Unstopped(keys[v.ValidatorID]), v.MayHaveBeenStopped()})
	}
	return halts
}
