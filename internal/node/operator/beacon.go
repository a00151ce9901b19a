package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Head implements beacon.Listener.
func (o *operator) Head(s duty.Slot, root duty.Root) { o.post(engine.Head{Slot: s, Root: root}) }

// Duties implements beacon.Listener.
func (o *operator) Duties(k duty.Kind, e duty.Epoch, duties []duty.Duty) {
	o.post(engine.Duties{Kind: k, Epoch: e, Duties: duties})
}

// Trouble implements beacon.Listener.
func (o *operator) Trouble(err error) {
	if node, _, _ := strings.Cut(err.Error(), ": "); o.complaints.allow(node) {
		o.log.Warn("trouble with a beacon node; we keep trying", "error", err)
	}
}

// Misnamed implements beacon.Listener. One wrong answer must not stop a validator for good, so its index is looked up again.
func (o *operator) Misnamed(keys []tbls.PublicKey) {
	o.Trouble(fmt.Errorf("the index that we have for %v is another key's; we will look it up again", keys[0]))
	o.driver.Load().workers.Go(func() {
		if err := o.shareDB.Update(func(c *sharedb.Contents) bool { return c.ForgetIndices(keys) }); err != nil {
			o.log.Error("a wrong index stays", "error", err)
		}
	})
}

// Notice implements beacon.Listener.
func (o *operator) Notice(level slog.Level, text string) {
	o.log.Log(context.Background(), level, text)
}

func (d *driver) fetch(ctx context.Context, q duty.Query) {
	_, due := d.chain.Window(q.Kind, q.Slot)
	ctx, cancel := context.WithTimeout(ctx, due.Sub(d.seams.Now()))
	defer cancel()
	value, err := d.node.Fetch(ctx, q)
	d.post(engine.Fetched{Query: q, Value: value, Err: err})
}

func (d *driver) readClocks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, d.chain.Deadline)
	defer cancel()
	readings, err := d.node.ReadClocks(ctx)
	d.complain(ctx, err)
	answer := engine.ClocksRead{InSync: err == nil}
	for _, r := range readings {
		answer.Readings = append(answer.Readings, recovery.Reading(r))
	}
	d.post(answer)
}

func (d *driver) submit(ctx context.Context, done []duty.Signed) {
	var due time.Time
	for _, s := range done {
		if at := d.chain.DueAt(s.Duty); at.After(due) {
			due = at
		}
	}
	d.sendUntilDue(ctx, due, func(ctx context.Context) error {
		err := d.node.Submit(ctx, done)
		d.duties.Delivered(done, d.seams.Now(), err)
		return err
	})
}

func (d *driver) subscribe(ctx context.Context, aggregators []duty.Duty) {
	d.sendUntilDue(ctx, d.chain.Start(aggregators[0].Slot), func(ctx context.Context) error { return d.node.Subscribe(ctx, aggregators) })
}

// sendUntilDue calls send at least once, and retries until due: we may be the committee's only healthy collector.
// sendUntilDue returns once the first try has ended or a moment has passed, so that what comes meanwhile makes one batch.
// A longer wait would not do: a node may hang, or be busy with a block or a builder.
func (d *driver) sendUntilDue(ctx context.Context, due time.Time, send func(context.Context) error) {
	firstTry, tried := context.WithTimeout(ctx, d.chain.Deadline/40)
	d.workers.Go(func() {
		for pause := d.chain.Deadline / 10; ; {
			limited, cancel := context.WithTimeout(ctx, d.chain.Deadline)
			err := send(limited)
			cancel()
			tried()
			d.complain(ctx, err)
			if err == nil || !d.seams.Now().Add(pause).Before(due) || !wait.Sleep(ctx, pause) {
				return
			}
		}
	})
	<-firstTry.Done()
}

// complain reports an error, unless we are stopping.
func (o *operator) complain(ctx context.Context, err error) {
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		o.Trouble(err)
	}
}

// throttle keeps a lasting failure from filling the log, or from hiding another.
type throttle struct {
	mu    sync.Mutex
	quiet map[string]time.Time // until when
}

func (t *throttle) allow(subject string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(t.quiet, func(_ string, until time.Time) bool { return !now.Before(until) })
	if _, quiet := t.quiet[subject]; quiet {
		return false
	}
	if t.quiet == nil {
		t.quiet = map[string]time.Time{}
	}
	t.quiet[subject] = now.Add(10 * time.Second)
	return true
}
