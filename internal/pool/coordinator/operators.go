package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
)

// Operators returns the newest record of each operator that the pool has ever admitted, sorted by id.
func (p *Pool) Operators() []manifest.OperatorRecord {
	return slices.SortedFunc(maps.Values(p.roster()), func(a, b manifest.OperatorRecord) int { return cmp.Compare(a.ID, b.ID) })
}

// Operator finds an operator's record by its name or id.
func (p *Pool) Operator(name string) (manifest.OperatorRecord, error) {
	return p.operatorAmong(p.Operators(), name)
}

// OperatorIDs is Operator for many names.
func (p *Pool) OperatorIDs(names []string) (ids []cluster.OperatorID, _ error) {
	records := p.Operators()
	for _, name := range names {
		record, err := p.operatorAmong(records, name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, record.ID)
	}
	return ids, nil
}

func (p *Pool) operatorAmong(records []manifest.OperatorRecord, name string) (manifest.OperatorRecord, error) {
	at := slices.IndexFunc(records, func(r manifest.OperatorRecord) bool { return r.Name == name })
	if at < 0 {
		at = slices.IndexFunc(records, func(r manifest.OperatorRecord) bool { return fmt.Sprint(r.ID) == name })
	}
	isNamed := func(r manifest.OperatorRecord) bool { return r.Name == name }
	if at < 0 && slices.ContainsFunc(p.waitingForAdmission(), isNamed) {
		return manifest.OperatorRecord{},
			fmt.Errorf("the admission of %s still waits: after the pool's delay, run `splitkey pool resume`", name)
	}
	if at < 0 {
		for _, r := range records {
			if strings.EqualFold(r.Name, name) {
				return manifest.OperatorRecord{}, fmt.Errorf("the pool has no operator %q; did you mean %q?", name, r.Name)
			}
		}
		return manifest.OperatorRecord{},
			fmt.Errorf("the pool has no operator %q; `splitkey pool add` admits one, after the pool's delay", name)
	}
	return records[at], nil
}

// Add takes operator records. An admitted operator's later record holds at once. Any other operator, even a retired
// one, needs a mandate and waits for the delay: see Waiting.
func (p *Pool) Add(ctx context.Context, records ...manifest.OperatorRecord) error {
	// The later records come first, since they may hold the genesis time, or the addresses of those who have the log.
	if err := p.UpdateRecords(records...); err != nil {
		return err
	}
	c := p.newCommand(ctx)
	c.strangers = records
	if err := c.begin(); err != nil {
		return err
	}
	if err := p.UpdateRecords(records...); err != nil {
		return err
	}
	c.introduce(filter(records, func(r manifest.OperatorRecord) bool {
		logged, known := c.State().Operators[r.ID]
		return known && r.Sequence > logged.Sequence
	}))
	err := c.order(func() ([]mandate.Order, error) {
		strangers, err := c.strangersAmong(records)
		if err == nil && c.State().Version == poolstate.Version {
			err = c.checkNewcomersUpgraded(strangers)
		}
		return []mandate.Order{{Admit: strangers}}, err
	})
	if err != nil {
		return err
	}
	return c.confirmSoon(func(w poolstate.Waiting) bool {
		return slices.ContainsFunc(w.Mandate.Admit, func(r manifest.OperatorRecord) bool {
			return slices.ContainsFunc(records, func(given manifest.OperatorRecord) bool { return given.ID == r.ID })
		})
	})
}

// strangersAmong returns those of some operators that are not admitted, and do not wait for that.
func (p *Pool) strangersAmong(records []manifest.OperatorRecord) ([]manifest.OperatorRecord, error) {
	roster, waiting := maps.Clone(p.State().Operators), p.waitingForAdmission()
	for _, record := range slices.Concat(waiting, records) {
		if err := roster.CheckFree(record); err != nil {
			return nil, err
		}
		roster[record.ID] = record
	}
	var strangers []manifest.OperatorRecord
	for _, record := range records {
		same := func(other manifest.OperatorRecord) bool { return other.ID == record.ID }
		if !p.State().Admitted(record.ID) && !slices.ContainsFunc(slices.Concat(waiting, strangers), same) {
			strangers = append(strangers, record)
		}
	}
	return strangers, nil
}

func (p *Pool) waitingForAdmission() (records []manifest.OperatorRecord) {
	for _, waiting := range p.State().Waiting {
		records = append(records, waiting.Mandate.Admit...)
	}
	return records
}

// UpdateRecords is the part of Add that asks nobody.
func (p *Pool) UpdateRecords(records ...manifest.OperatorRecord) error {
	return p.folder.UpdateRecords(p.State().Operators, records...)
}

// introduce gives later records to every operator that answers. Sessions do so again.
func (c *command) introduce(records []manifest.OperatorRecord) {
	serving := sync.OnceValue(c.serving)
	c.ask(func(conns *calls.Conns) {
		calls.Ask(conns, keyapi.Meet, records, func(r manifest.OperatorRecord, ask calls.Asker[manifest.OperatorRecord, keyapi.None]) {
			for _, id := range serving() {
				ask(id, r, calls.Ignore)
			}
		})
	})
}

// AwaitOperators returns once every operator that is admitted, or has a seat, answers.
func (p *Pool) AwaitOperators(ctx context.Context) error {
	c := p.newCommand(ctx)
	if err := c.read(); err != nil {
		return err
	}
	for serving := p.serving(); ; clear(c.silent) {
		c.ask(func(conns *calls.Conns) { conns.RollCall(serving) })
		if len(c.silent) == 0 {
			return nil
		}
		first := p.roster()[slices.Min(slices.Collect(maps.Keys(c.silent)))]
		p.Progress(fmt.Sprintf("waiting for %s at %s (%v)", first.Name, first.Address, c.silent[first.ID]),
			len(serving)-len(c.silent), len(serving))
		if !wait.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}
