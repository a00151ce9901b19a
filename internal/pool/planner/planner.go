// Package planner turns a person's request into the orders that the log still lacks for it, or into a [Refusal].
// It is pure: it goes by the log and by a survey, and asks nobody.
//
// A command plans again after each step, and after a rival's mandate. So a first run, a run after an interruption and a
// run from another copy of the folder are all the same.
package planner

import (
	cryptorand "crypto/rand"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Pool is what a plan goes by.
type Pool struct {
	Log       *poolstate.State
	Operators manifest.Roster // their latest records
	Keys      survey.Snapshot // of the validators that the request concerns
	Planned   []mandate.NewKey
	// Funded has the validator ids of keys that the log has given up, and that may have their deposits all the same.
	// Their members go on signing, so they count as validators. Any resharing takes one back.
	Funded map[manifest.Digest]bool
	// Cheats are those against which the folder has evidence. They count as barred before the log says so.
	Cheats []cluster.OperatorID
	// Excluded get no new seat from this command: they are left out, or are cut off.
	Excluded []cluster.OperatorID
	// LeftOutOf returns those that get no seat of a key with no shares, since its plan has left them out. It may be nil.
	LeftOutOf func(validatorID manifest.Digest) []cluster.OperatorID
	// Failing are silent or outdated, or have failed this command. No choice gives them a new seat, but a person may.
	Failing []cluster.OperatorID
	// Unread is for committees that no guardian reads. The log holds those to the labels of the records that it has,
	// which may be older than Operators. So they must fit both.
	Unread bool
	// IzarKeys has the leanXMSS keys that the folder knows of. The members refuse a bad move of any other.
	IzarKeys map[tbls.PublicKey]*izarkey.Certificate
	// Clients has the beacon clients that the operators have named to this command.
	Clients map[cluster.OperatorID]string
	// Uncoloured hears why the last choice of new committees does not keep to the colours, or nil. It may be nil.
	Uncoloured func(why error)
}

type validator = poolstate.Validator

// Validators returns those that have seats or are to get some, in the order of their first mandates.
func (p Pool) Validators() []*validator { return slices.DeleteFunc(p.Log.InOrder(), p.isGone) }

func (p Pool) isGone(v *validator) bool {
	return v.HasLeft() || v.GivenUp && !p.Funded[v.ValidatorID] || v.Stopping() && v.Newest() == nil
}

// Like yields those of Validators that pass a test, and keeps none in memory: see [poolstate.State.Like].
func (p Pool) Like(test func(*validator) bool) iter.Seq[*validator] {
	return func(yield func(*validator) bool) {
		for v := range p.Log.Like(test) {
			if !p.isGone(v) && !yield(v) {
				return
			}
		}
	}
}

// Find returns those of some validators that have these keys, each once. With no keys it returns all that have shares.
//
// A thief of the hot key can log a key of its own under a new validator's id, but not a key that it lacks. So two
// validator ids never have one key, unless the old log has left them so. The later one is then the thief's.
func Find(among []*validator, keys []tbls.PublicKey) (found []*validator, _ error) {
	wanted, seen := map[tbls.PublicKey]bool{}, map[tbls.PublicKey]bool{}
	for _, key := range keys {
		wanted[key] = true
	}
	for _, v := range among {
		if v.Newest() != nil && !seen[v.PublicKey] && (len(keys) == 0 || wanted[v.PublicKey]) {
			found, seen[v.PublicKey] = append(found, v), true
		}
	}
	for _, key := range keys {
		if !seen[key] {
			return nil, fmt.Errorf("%v is no validator of this pool, or has left it", key)
		}
	}
	return found, nil
}

// Barred returns the operators that the log bars, and the proved cheats.
func (p Pool) Barred() []cluster.OperatorID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.Operators)), func(id cluster.OperatorID) bool { return !p.isBarred(id) })
}

func (p Pool) isBarred(id cluster.OperatorID) bool {
	return p.Log.Placement.Barred(id) || slices.Contains(p.Cheats, id)
}

// MayGainSeat reports whether this command may give an operator a seat that it does not have.
func (p Pool) MayGainSeat(id cluster.OperatorID) bool {
	return p.whyNoSeat(id) == "" && !p.isFailing(id)
}

// whyNoSeat is empty for an operator that a person may name as a newcomer.
func (p Pool) whyNoSeat(id cluster.OperatorID) string {
	switch {
	case !p.Log.Admitted(id):
		return "retired"
	case p.isBarred(id):
		return "barred"
	case slices.Contains(p.Excluded, id):
		return "left out, or cut off"
	}
	return ""
}

func (p Pool) isFailing(id cluster.OperatorID) bool { return slices.Contains(p.Failing, id) }

// Only returns the pool in which no other operators than these get a new seat.
func (p Pool) Only(ids []cluster.OperatorID) Pool {
	return p.Excluding(without(slices.Collect(maps.Keys(p.Operators)), ids...)...)
}

// Excluding returns the pool with further operators that get no new seat.
func (p Pool) Excluding(ids ...cluster.OperatorID) Pool {
	p.Excluded = slices.Concat(p.Excluded, ids)
	return p
}

// Committees returns the members that each validator has or is to get, planned ones too.
func (p Pool) Committees() (all [][]cluster.OperatorID) {
	all = slices.Grow(all, p.Log.Count()+len(p.Planned))
	for v := range p.Like(func(*validator) bool { return true }) {
		all = append(all, survey.Intended(v))
	}
	for _, key := range p.Planned {
		all = append(all, key.Members)
	}
	return all
}

// Candidates returns the operators as package placement needs them, each with its count of this pool's seats.
// An operator that may gain no seat has no capacity.
func (p Pool) Candidates() []placement.Operator {
	operators, _ := p.painted(p.Committees(), false)
	return operators
}

// CandidatesIn is Candidates with the seats of some committees, and no colours.
func (p Pool) CandidatesIn(committees [][]cluster.OperatorID) (operators []placement.Operator) {
	seats := map[cluster.OperatorID]int{}
	for _, members := range committees {
		for _, id := range members {
			seats[id]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.Operators)) {
		record := p.Operators[id]
		operator := placement.Operator{ID: id, Name: record.Name, Seats: seats[id], Failing: p.isFailing(id), Client: p.Clients[id]}
		operator.Labels, operator.Soft = p.Log.Placement.Labels(record)
		if p.Unread {
			operator.Labels = p.withLoggedLabels(id, operator.Labels)
		}
		if p.MayGainSeat(id) {
			operator.Capacity = record.Capacity
		}
		operators = append(operators, operator)
	}
	return placement.Numbered(operators)
}

// withLoggedLabels adds the hard labels of the log's record, under keys of their own.
func (p Pool) withLoggedLabels(id cluster.OperatorID, latest map[string]string) map[string]string {
	both := map[string]string{}
	maps.Copy(both, latest)
	logged, _ := p.Log.Placement.Labels(p.Log.Operators[id])
	for key, value := range logged {
		both[key+" (as admitted, until `splitkey pool labels` corrects it)"] = value
	}
	return both
}

// Assess reports on some committees, as if they were all of the pool's.
func (p Pool) Assess(committees [][]cluster.OperatorID) placement.Assessment {
	operators := p.withFirstColours(p.CandidatesIn(nil))
	colouring := placement.Paint(operators, committees, false)
	assessment := placement.Assess(operators, committees)
	assessment.Colours = &colouring
	return assessment
}

// Choose returns a committee for each of the sizes. If members are named, each committee has exactly those, whatever
// its size was to be, as far as the hard labels and the capacities allow.
func (p Pool) Choose(sizes []int, named []cluster.OperatorID) ([][]cluster.OperatorID, error) {
	return p.choose(p.Candidates(), sizes, named)
}

func (p Pool) choose(operators []placement.Operator, sizes []int, named []cluster.OperatorID) ([][]cluster.OperatorID, error) {
	if len(named) == 0 {
		committees, uncoloured, err := placement.ChooseInColours(operators, sizes, newRand())
		if err == nil && len(sizes) > 0 && p.Uncoloured != nil {
			p.Uncoloured(uncoloured)
		}
		return committees, err
	}
	named = slices.Sorted(slices.Values(named))
	for range sizes {
		if err := placement.Take(operators, nil, named); err != nil {
			return nil, err
		}
	}
	return slices.Repeat([][]cluster.OperatorID{named}, len(sizes)), nil
}

func newRand() *rand.Rand { return rand.New(rand.NewChaCha8(randomDigest())) }

func randomDigest() (d manifest.Digest) {
	_, _ = cryptorand.Read(d[:]) // it never fails
	return d
}

// refit returns a committee of a size, with as many of some members as fit. It uses up the newcomers' room.
func refit(operators []placement.Operator, keep []cluster.OperatorID, size int) ([]cluster.OperatorID, error) {
	return placement.Refit(operators, keep, size, nil, newRand())
}

func without(ids []cluster.OperatorID, others ...cluster.OperatorID) []cluster.OperatorID {
	return slices.DeleteFunc(slices.Clone(ids), func(id cluster.OperatorID) bool { return slices.Contains(others, id) })
}

// Newcomers returns those of some members that have no seat in a validator.
func Newcomers(v *validator, members []cluster.OperatorID) []cluster.OperatorID {
	return without(members, v.Members()...)
}
