// Package ceremonies runs an operator's ceremonies: it takes a pool's orders, connects the members, and puts each key into
// the vault. A ceremony needs the pool only to begin, and goes on after any restart. Package keys/ceremony has the protocol.
package ceremonies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

const (
	// Dir is the name of the unfinished ceremonies' folder, in that of the tables.
	Dir = "ceremonies"
	// mostOfPool bounds the memory and the disk that a pool's unfinished ceremonies take.
	mostOfPool = 4
)

var errNoCeremony = errors.New("we have no such ceremony")

// Agent is safe for concurrent use.
type Agent struct {
	keyenv.Env
	tables     izarkey.Tables
	processors *background.Processors
	relayed    forwarderBudget
	uplink     *background.Uplink
	gauge      gauge

	// changing is a lock for all that starts or stops a job. It is held across waits.
	changing chan struct{}
	running  context.Context // nil until Run

	mu   sync.Mutex
	jobs map[tbls.PublicKey]*job
}

// New returns an agent that takes no order until Run. With no tables it never does.
func New(env keyenv.Env, tables izarkey.Tables, uplink *background.Uplink) *Agent {
	return &Agent{
		Env: env, tables: tables, processors: background.NewProcessors(), uplink: uplink, gauge: newGauge(),
		changing: make(chan struct{}, 1), jobs: map[tbls.PublicKey]*job{},
	}
}

// Run takes up the stored ceremonies, and returns once ctx has ended and all have stopped.
func (a *Agent) Run(ctx context.Context) {
	if a.tables == "" {
		return
	}
	a.changing <- struct{}{}
	a.running = ctx
	a.takeUp()
	<-a.changing
	<-ctx.Done()
	a.changing <- struct{}{}
	defer func() { <-a.changing }()
	for _, j := range a.all() {
		j.stop()
	}
}

func (a *Agent) takeUp() {
	entries, err := os.ReadDir(filepath.Join(string(a.tables), Dir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		a.Log.Error("the unfinished ceremonies cannot be read", "error", err)
	}
	for _, entry := range entries {
		member, err := ceremony.Open(a.config(entry.Name()))
		if err == nil && entry.Name() != member.Order().Validator.String() {
			err = errors.New("its folder has another name than its validator")
		}
		if err != nil {
			a.Log.Warn("a ceremony cannot be taken up, and waits until its pool orders it again", "folder", entry.Name(), "error", err)
		} else if j := a.add(member); !j.isHalted() {
			j.start(nil)
		}
	}
}

func (a *Agent) config(name string) ceremony.Config {
	return ceremony.Config{
		Dir: filepath.Join(string(a.tables), Dir, name), Identity: a.ShareDB.Contents().Identity,
		Processors: a.processors, Now: a.Host.Now, Uplink: a.uplink,
	}
}

func (a *Agent) add(member *ceremony.Member) *job {
	j := newJob(a, member)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.jobs[j.order.Validator] = j
	return j
}

// erase removes a job that is stopped, or is about to return.
func (a *Agent) erase(j *job) error {
	if err := os.RemoveAll(j.member.Dir); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.jobs, j.order.Validator)
	return nil
}

func (a *Agent) all() []*job {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.SortedFunc(maps.Values(a.jobs), func(x, y *job) int { return x.order.Validator.Compare(y.order.Validator) })
}

// find returns a pool's job for a validator, or nil.
func (a *Agent) find(pool manifest.Digest, validator tbls.PublicKey) *job {
	a.mu.Lock()
	defer a.mu.Unlock()
	if j := a.jobs[validator]; j != nil && j.order.Pool == pool {
		return j
	}
	return nil
}

// List returns the unfinished ceremonies of a pool, or of all if its id is zero.
func (a *Agent) List(pool manifest.Digest) (list []keyapi.CeremonyProgress) {
	for _, j := range a.all() {
		if pool == (manifest.Digest{}) || pool == j.order.Pool {
			list = append(list, j.progress())
		}
	}
	return list
}

func (a *Agent) change(do func() error) error {
	a.changing <- struct{}{}
	defer func() { <-a.changing }()
	if a.running == nil || a.running.Err() != nil {
		return errors.New("we are starting or stopping")
	}
	return do()
}

// Begin answers keyapi.BeginCeremony. The mandate takes no record, so both of our states must name its guardian.
func (a *Agent) Begin(log poolstate.Tips, q keyapi.CeremonyOrder) error {
	pool, m := log.Head.Pool, &q.Mandate
	if err := cmp.Or(a.CheckFreshHead(pool), log.Head.CheckCeremony(m, a.Host.Now()), m.Verify(pool, log.Final.Guardian)); err != nil {
		return err
	}
	order, err := ceremony.NewOrder(log.Final, q.ValidatorID, m.Ceremony)
	if err != nil {
		return err
	}
	if !slices.Contains(m.Ceremony.Validators, log.Final.Validator(q.ValidatorID).Named()) {
		return errors.New("the mandate does not name the validator")
	}
	if err := order.CheckStands(log.Head); err != nil {
		return err
	}
	return a.change(func() error {
		j := a.find(pool, order.Validator)
		if j != nil && j.order.IsOvertaken(log.Final) {
			if err := j.halt(); err != nil {
				return err
			}
			if j.isPointless() && a.erase(j) == nil {
				j = nil
			}
		}
		switch {
		case j == nil:
			return a.begin(order)
		case j.order.Digest() != order.Digest():
			return errors.New("we have an unfinished ceremony of it on other terms: `splitkey pool izar abandon` ends that")
		case j.isHalted():
			return j.resume(nil)
		}
		return nil
	})
}

func (a *Agent) begin(order *ceremony.Order) error {
	v, _ := a.ShareDB.Contents().Of(order.Pool, order.Validator)
	switch {
	case v.Izar != nil:
		return errors.New("we have a leanXMSS key of the validator already")
	case v.Latest(order.Generation) == nil:
		return errors.New("we have no certified share of the validator")
	case len(a.List(order.Pool)) >= mostOfPool:
		return fmt.Errorf("we have %d unfinished ceremonies of this pool", mostOfPool)
	case slices.ContainsFunc(a.all(), func(j *job) bool { return j.order.Validator == order.Validator }):
		return errors.New("another pool has a ceremony of the validator")
	}
	if err := a.checkDisk(order.TableSize()); err != nil {
		return err
	}
	cfg := a.config(order.Validator.String())
	if err := os.RemoveAll(cfg.Dir); err != nil { // what is there could not be taken up
		return err
	}
	member, err := ceremony.Begin(cfg, order)
	if err != nil {
		return err
	}
	a.Log.Info("a ceremony begins", "validator", order.Validator, "leaves", order.Leaves)
	a.add(member).start(nil)
	return nil
}

// Halt answers keyapi.HaltCeremony.
func (a *Agent) Halt(pool manifest.Digest, validator tbls.PublicKey) error {
	return a.change(func() error {
		if j := a.find(pool, validator); j != nil {
			return j.halt()
		}
		return nil
	})
}

// Adopt answers keyapi.AdoptCertificate. A member that is not halted asks the others by itself.
func (a *Agent) Adopt(pool manifest.Digest, c *izarkey.Certificate) error {
	return a.change(func() error {
		j := a.find(pool, c.Charter.Validator)
		if j == nil {
			return errNoCeremony
		}
		if _, err := j.member.Holding(c); err != nil || !j.isHalted() {
			return err
		}
		return j.adopt(c)
	})
}

// Erase answers keyapi.EraseCeremony.
func (a *Agent) Erase(pool manifest.Digest, validator tbls.PublicKey) error {
	return a.change(func() error {
		j := a.find(pool, validator)
		if j == nil {
			return nil
		}
		if err := j.checkErasable(); err != nil {
			return err
		}
		a.Log.Info("the pool has abandoned a ceremony", "validator", validator)
		return a.erase(j)
	})
}

// holding returns what the vault has of a validator's leanXMSS key, or nil.
func (a *Agent) holding(pool manifest.Digest, validator tbls.PublicKey) *izarkey.Holding {
	v, _ := a.ShareDB.Contents().Of(pool, validator)
	return v.Izar
}

// Show answers keyapi.ShowIzarKey.
func (a *Agent) Show(pool manifest.Digest, caller manifest.Key, validator tbls.PublicKey) (standing keyapi.CeremonyStanding) {
	if j := a.find(pool, validator); j != nil && slices.Contains(j.order.Members, caller) {
		standing = j.member.Standing()
		standing.GoesOn = !j.isHalted()
	}
	if h := a.holding(pool, validator); h != nil {
		standing.Certificate, standing.Possession = &h.Certificate, h.Possession
	}
	return standing
}
