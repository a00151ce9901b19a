package virtual

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/node/keeper"
)

// parent is an operator's keeper, without the process: its page, its watch and its alarm.
type parent struct {
	link   keeper.Link
	watch  *keeper.Watch
	alarm  *time.Timer
	paused atomic.Bool
	end    context.CancelFunc
}

// newParent starts a keeper on a machine with this wall clock.
func newParent(ctx context.Context, now func() time.Time) *parent {
	k := &parent{alarm: time.NewTimer(keeper.Tick)}
	ctx, k.end = context.WithCancel(ctx)
	page := new(keeper.Page)
	k.watch = keeper.NewWatch(page, func() (mono, set, parted time.Duration) {
		set = now().Sub(wall())
		return monotonic(), set, set
	})
	k.link = keeper.Link{
		Page:     page,
		Look:     func(context.Context) (uint64, error) { return k.watch.Look(), nil },
		SetAlarm: func(after time.Duration) { k.alarm.Reset(after) },
	}
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-k.alarm.C:
				k.alarm.Reset(keeper.Tick)
				if !k.paused.Load() {
					k.watch.Look()
				}
			}
		}
	}()
	return k
}

// takeOver is what a keeper does when its worker has ended.
func (k *parent) takeOver() {
	k.watch.TakeOver()
	k.alarm.Reset(keeper.Tick)
}

// ownTPM is a TPM that a killed process cannot change.
type ownTPM struct {
	keeper.TPM
	process *process
}

func (t ownTPM) Put(offset int, part []byte) error {
	return t.process.unlessKilled(func() error { return t.TPM.Put(offset, part) })
}
