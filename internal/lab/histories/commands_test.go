package histories

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	poolfolder "github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// mostKeys bounds the keys that a history generates, and so its cost.
const mostKeys = 3

// longestCommand is how long a staker lets a command wait, as for finality.
const longestCommand = 12 * epochLength

// poolCopy is one copy of the pool's folder.
type poolCopy struct {
	name   string
	folder string
	busy   bool
	stolen bool // its holder has no guardian key
}

// task is what a staker asks of the pool.
type task struct {
	name string
	do   func(context.Context, *coordinator.Pool) (*report.Outcome, error)
	aim  *aim // nil if only the promises on keys judge it

	offline bool // it runs with no guardian key
}

// taskKinds draws each kind of task as often as it is listed.
var taskKinds = []string{
	"create", "import", "replace", "replace", "replace", "replace", "refresh", "refresh", "refresh", "refresh",
	"resize", "resume", "discard", "add", "vouch",
}

func (w *world) drawTask(kind string, d dice) task {
	size := pick(d, w.sizes...)
	switch kind {
	case "create":
		return create(size, 1+d.IntN(2))
	case "import":
		return importKeys(size, some(d, 1+d.IntN(len(w.wholeKeys)), w.wholeKeys))
	case "import-again":
		return w.importAgain(size)
	case "replace":
		chosen := some(d, 1+d.IntN(2), w.ids())
		return replace(chosen[0], chosen[1:]...)
	case "move":
		return moveAll(some(d, size, w.ids()))
	case "refresh":
		return refresh
	case "resize":
		return resize(size)
	case "discard":
		return discard
	case "add":
		return add(w.operators)
	case "stop":
		return w.stop(some(d, 1+d.IntN(len(w.wholeKeys)), w.wholeKeys))
	case "release":
		return release(w.wholeKeys)
	case "stop-and-release":
		return w.stop(w.wholeKeys).then(release(w.wholeKeys))
	case "free":
		return free
	case "free-blindly":
		return w.freeBlindly(d.IntN(mostKeys))
	case "rule":
		return w.drawRule(d)
	case "mend":
		return mendOnce
	case "force":
		return force(pick(d, w.victim, w.victim, pick(d, w.ids()...)))
	case "hot-key":
		return newHotKey
	case "cancel":
		return w.cancellation(manifest.Digest(d.noise(32)))
	case "request":
		return request(pick(d, requestNames...), size, "")
	case "revoke":
		return revoke
	case "vouch":
		return vouch
	}
	return resume
}

// then runs a second task after the first, however that has ended.
func (t task) then(next task) task {
	return task{name: t.name + " and " + next.name, do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		outcome, err := t.do(ctx, p)
		_, nextErr := next.do(ctx, p)
		return outcome, errors.Join(err, nextErr)
	}}
}

// plain is a task with no outcome.
func plain(name string, do func(context.Context, *coordinator.Pool) error) task {
	return task{name: name, do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return nil, do(ctx, p)
	}}
}

func create(size, count int) task {
	return task{name: fmt.Sprintf("create %d of %d", count, size),
		do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			if err := p.ReadLog(ctx); err != nil {
				return nil, err
			}
			committees, err := p.ChooseCommittees(ctx, []int{size, size}[:count], nil)
			if err == nil && p.State().Count() < mostKeys {
				_ = p.Plan(committees, planner.ValidatorOptions{}) // refused while an earlier plan waits
			}
			return p.Create(ctx)
		}}
}

func importKeys(size int, keys []coordinator.WholeKey) task {
	return task{name: fmt.Sprintf("import %d to %d", len(keys), size),
		do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Import(ctx, keys, size, 0, planner.ValidatorOptions{})
		}}.aiming(aimOfImport(keys))
}

func resize(size int) task {
	return task{name: fmt.Sprint("resize ", size),
		do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Resize(ctx, nil, size)
		}}.aiming(aimOfMembers(func(members []id) bool { return len(members) == size }))
}

func replace(leaver id, with ...id) task {
	return task{name: fmt.Sprint("replace ", leaver, " with ", with),
		do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Replace(ctx, leaver, with...)
		}}.aiming(aimOfMembers(func(members []id) bool { return !slices.Contains(members, leaver) }))
}

// add admits those of some operators that the pool has retired.
func add(operators []*operator) task {
	return plain("add", func(ctx context.Context, p *coordinator.Pool) error {
		var records []manifest.OperatorRecord
		for _, o := range operators {
			records = append(records, o.record)
		}
		return p.Add(ctx, records...)
	})
}

var (
	refresh = task{name: "refresh", do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Refresh(ctx, nil)
	}}
	resume = task{name: "resume", do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Resume(ctx)
	}}
	discard = plain("discard", func(ctx context.Context, p *coordinator.Pool) error {
		_, err := p.Discard(ctx)
		return err
	})
	vouch = plain("vouch", func(ctx context.Context, p *coordinator.Pool) error {
		_, err := p.Vouch(ctx)
		return err
	})
)

// command is one run of a task on one copy, with the faults that are drawn for it.
type command struct {
	task
	w    *world
	copy *poolCopy
	node *beaconNode
	// caller is set, and copy is not, for the calls that one operator makes to others.
	caller *process

	without   []id
	latency   time.Duration // the longest that a request takes
	wireSeed  uint64
	traps     []*trap
	pauseAt   int // the stage before which the pool's machine stands still, counted from 1
	pause     time.Duration
	killAfter time.Duration // zero for a command that is not killed by the clock

	cutOff  map[id]bool // the operators that it cannot reach
	dialled map[id]uint64
	cancel  context.CancelFunc
	crashed bool
	ended   bool

	movedStore bool // it has failed on a damaged store, which is now gone
}

func (w *world) newCommand(on *poolCopy, t task, d dice) *command {
	return &command{
		task: t, w: w, copy: on, node: &beaconNode{w: w, whose: thePools},
		latency: 20 * time.Millisecond, wireSeed: d.Uint64(), cutOff: map[id]bool{}, dialled: map[id]uint64{},
	}
}

func (c *command) drawFaults(d dice) {
	c.latency = pick(d, 20*time.Millisecond, 20*time.Millisecond, 200*time.Millisecond, time.Second)
	for range pick(d, 0, 1, 1, 2, 3) {
		c.traps = append(c.traps, drawTrap(d))
	}
	if d.oneIn(6) {
		c.node.lie = pick(d, lies...)
	}
	if d.oneIn(6) {
		c.cutOffSome(d)
	}
	if d.oneIn(5) {
		c.pauseAt = 1 + d.IntN(12)
		c.pause = d.upTo(pick(d, slotLength, 3*epochLength))
	}
	if d.oneIn(6) {
		c.killAfter = 1 + d.upTo(5*epochLength)
	}
	if d.oneIn(3) {
		c.without = c.w.ids() // the staker accepts a committee with no share to spare
	}
}

func (c *command) cutOffSome(d dice) {
	ids := some(d, pick(d, 1, 1, 2, 3), c.w.ids())
	for _, operator := range ids {
		c.cutOff[operator] = true
	}
	c.w.tell("%s cannot reach %v", c.copy.name, ids)
}

// crash keeps the copy's folder as it is now. The command runs to its end, unheard, in a folder that nobody reads.
func (c *command) crash() {
	if !c.crashed {
		c.crashed = true
		c.copy.folder = c.w.newFolder(readFiles(c.copy.folder))
		c.cancel()
	}
}

// kill can strike while a command waits for the chain, where no trap does.
func (c *command) kill() {
	c.w.locked(func() {
		if !c.ended && !c.crashed {
			c.w.tell("%s is killed", c.copy.name)
			c.w.cameUp(casePoolKilled)
			c.crash()
		}
	})
}

// run opens the copy, as a process would, and returns why the task has failed in whole or in part.
func (c *command) run() error {
	w := c.w
	ctx, cancel := context.WithTimeout(w.ctx, longestCommand)
	defer cancel()
	var folder string
	var began *poolstate.State
	w.locked(func() {
		c.cancel = cancel
		folder, began = c.copy.folder, w.finalLog()
		c.noteRivals()
		w.tell("%s begins: %s", c.copy.name, c.name)
		if c.node.lie != "" {
			w.tell("%s's node %s", c.copy.name, c.node.lie)
		}
	})
	p, err := coordinator.Open(folder, password)
	if c.movesStoreAway(folder, err) {
		p, err = coordinator.Open(folder, password)
	}
	if err != nil {
		w.locked(func() {
			c.copy.busy = false
			w.fail("a copy of the pool cannot be opened: %v", err)
		})
		return err
	}
	if !c.copy.stolen && !c.offline {
		check(p.UnlockGuardian(w.guardianFile(), password))
	}
	p.Beacon = c.node
	p.Dial = c.dial
	p.Execution = w.connect(ctx, poolsNode)
	stage := 0
	p.Progress = func(name string, _, _ int) {
		stage++
		if stage == c.pauseAt {
			w.locked(func() {
				w.tell("%s stands still for %.0f s before %s", c.copy.name, c.pause.Seconds(), name)
				w.cameUp(casePoolPauses)
			})
			wait.Sleep(ctx, c.pause)
		}
	}

	if c.killAfter > 0 {
		defer time.AfterFunc(c.killAfter, c.kill).Stop()
	}

	outcome, err := c.do(ctx, p.With(coordinator.Options{Without: c.without}))
	check(p.Close())
	c.movedStore = c.movesStoreAway(folder, err)
	var details string
	if outcome != nil {
		err = errors.Join(err, outcome.Err())
		details = outcome.String()
	}
	w.locked(func() {
		c.ended = true
		c.copy.busy = false
		w.look()
		c.checkDeposits(outcome)
		c.checkFundsNoThief(folder)
		if c.crashed {
			return
		}
		w.tell("%s ends: %v\n%s", c.copy.name, err, details)
		if err == nil {
			w.cameUp(caseOfSuccess(c.name))
			c.checkDone(began)
		}
	})
	return err
}

// movesStoreAway does so if an error says that the store is damaged, and this very store is.
func (c *command) movesStoreAway(folder string, err error) bool {
	if err == nil || !strings.Contains(err.Error(), "move it away") || os.Remove(filepath.Join(folder, damageMark)) != nil {
		return false
	}
	check(os.Remove(filepath.Join(folder, poolfolder.StoreFile)))
	return true
}

func (c *command) noteRivals() {
	rivals := 0
	for _, other := range c.w.copies {
		if other.busy {
			rivals++
		}
	}
	c.copy.busy = true
	if rivals > 0 {
		c.w.cameUp([]string{caseTwoCopies, caseThreeCopies}[min(rivals, 2)-1])
	}
}
