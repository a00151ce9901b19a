package watch

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/autoreplace"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/input"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

// Roster is what the pool's log says, as of one reading. It never changes.
type Roster struct {
	report.Summary
	Name      string
	Names     map[cluster.OperatorID]string // of all operators that were ever admitted
	Operators []manifest.OperatorRecord     // those that are admitted or have a seat
	Clock     *duty.Chain                   // nil while the pool has no chain spec; it knows no forks
	Caller    calls.Caller
	Rule      []string // what the auto-replace policy waits for
	Shared    []placement.SharedCause

	StoreProblem string // why the pool's store cannot be read

	CustomersProblem string // why the customers cannot be read
	customers        map[tbls.PublicKey]customers.History

	Execution      *execution.Client // for the registration contract; may be nil
	Staking        []requests.Validator
	Outside        []input.Listed // the sources for Izar that another program runs
	StakingProblem string         // why the folder's leanXMSS keys cannot be read

	seats    map[cluster.OperatorID][]int32        // each member's, by their places in Validators
	izarKeys map[tbls.PublicKey]requests.Validator // those of Staking that have a leanXMSS key
}

// ReadRoster brings the pool's log up to date, and surveys the members.
func ReadRoster(ctx context.Context, p *coordinator.Pool) (*Roster, error) {
	look, err := p.Look(ctx)
	if err != nil {
		return nil, err
	}
	return RosterOf(p, look)
}

// RosterOf is ReadRoster for a look that is at hand.
func RosterOf(p *coordinator.Pool, look coordinator.Look) (*Roster, error) {
	summary, err := look.Summary()
	if err != nil {
		return nil, err
	}
	r := &Roster{Summary: summary, Name: p.Definition().Name, Names: map[cluster.OperatorID]string{}, Caller: look.Caller()}
	serving := look.Serving()
	r.seats = r.findSeats()
	for _, record := range p.Operators() {
		r.Names[record.ID] = record.Name
		if _, serves := slices.BinarySearch(serving, record.ID); serves || r.seats[record.ID] != nil {
			r.Operators = append(r.Operators, record)
		}
	}
	if spec, err := p.ChainSpec(); err == nil {
		r.Clock = duty.NewChain(p.Definition().Network, spec)
	}
	if r.Staking, err = look.Staking(summary); err != nil {
		r.StakingProblem = err.Error()
	}
	if r.Outside, err = requests.LoadOutside(p.Folder().Path("")); err != nil {
		r.StakingProblem = err.Error()
	}
	if r.customers, err = customersByKey(look); err != nil {
		r.CustomersProblem = err.Error()
	}
	r.izarKeys, r.Execution = findIzarKeys(r.Staking), p.Execution
	rule, err := autoreplace.Assess(look)
	if err != nil {
		return nil, err
	}
	r.Rule = rule.Lines()
	shared, err := look.SharedCauses()
	r.Shared = shared.Causes
	if unread := p.Unread().Store; unread != nil {
		r.StoreProblem = unread.Error()
	}
	return r, err
}

func customersByKey(look coordinator.Look) (map[tbls.PublicKey]customers.History, error) {
	book, err := look.Customers()
	if err != nil || len(book) == 0 {
		return nil, err
	}
	byKey := make(map[tbls.PublicKey]customers.History, len(book))
	for v := range look.State().Validators() {
		byKey[v.PublicKey] = book[v.ValidatorID].History
	}
	return byKey, nil
}

// customerAt takes a nil epoch for the time before genesis.
func (r *Roster) customerAt(key tbls.PublicKey, epoch *duty.Epoch) string {
	if epoch == nil {
		return r.customers[key].At(0)
	}
	return r.customers[key].At(*epoch)
}

// findSeats returns the seats of each member.
func (r *Roster) findSeats() map[cluster.OperatorID][]int32 {
	seats := map[cluster.OperatorID][]int32{}
	for i := range r.Validators {
		for _, id := range r.Validators[i].Members {
			seats[id] = append(seats[id], int32(i))
		}
	}
	return seats
}

func (r *Roster) keys() []tbls.PublicKey {
	keys := make([]tbls.PublicKey, len(r.Validators))
	for i := range r.Validators {
		keys[i] = r.Validators[i].PublicKey
	}
	return keys
}

// stopsAfter returns the stopped keys for which the pool may have signed in an epoch or later, each with the first
// epoch in which it does not.
func (r *Roster) stopsAfter(epoch duty.Epoch) map[tbls.PublicKey]duty.Epoch {
	stops := map[tbls.PublicKey]duty.Epoch{}
	for _, v := range r.Departed {
		if end := cmp.Or(v.StopsAt, ^duty.Epoch(0)); !v.Freed && end > epoch {
			stops[v.PublicKey] = end
		}
	}
	return stops
}

// mayBeBehind reports whether the log may have records that we have not seen.
func (r *Roster) mayBeBehind() bool { return r.Log.Unread != "" }

// pace is the time scale of the watch.
type pace struct{ slot, epoch time.Duration }

func (r *Roster) pace() pace {
	if r.Clock == nil {
		return pace{slot: 12 * time.Second, epoch: 384 * time.Second}
	}
	return pace{slot: r.Clock.SlotLength, epoch: r.Clock.SlotLength * time.Duration(r.Clock.SlotsPerEpoch)}
}

// The three spans below add up to about a slot. That leaves an operator one slot to notice its own trouble.

func (p pace) betweenQuestions() time.Duration { return p.slot / 3 }
func (p pace) betweenReports() time.Duration   { return p.slot / 6 }

// patience is how long an answer may take. A test network's short slots do not make machines faster.
func (p pace) patience() time.Duration { return max(p.slot/2, 2*time.Second) }

// An answer older than this counts for nothing, whatever has held up the next one.
func (p pace) wordsLife() time.Duration  { return 3 * p.patience() }
func (p pace) chainsLife() time.Duration { return 5 * p.patience() }
