package accounts

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Roll is each validator and operator that a pool has ever had. It never changes.
type Roll struct {
	Chain       *duty.Chain
	Validators  []Validator // by position in the log; one that never had shares is zero
	Operators   map[cluster.OperatorID]string
	Until       duty.Epoch // before this epoch, no later record can change who held a validator
	Behind      error      // why the log may have records that we lack
	NoCustomers error      // why the customers cannot be read. That stops reports, but no booking

	FeeRecipient func(*Validator, duty.Epoch) duty.Address
	Policies     func(*Validator) []mandate.PoolPolicy // each that it has had; nil if none has changed
	IzarKeys     coordinator.IzarKeyFinder

	owners Owners // by which the terms were split
}

// Validator is one validator of a Roll.
type Validator struct {
	ID        manifest.Digest
	PublicKey tbls.PublicKey
	Graffiti  string           // as it is now
	Joined    duty.Epoch       // in which its first shares were dealt
	Customers []customers.Term // oldest first, from epoch 0; or none
	// Replaced is as in [customers.Backdatings]. Of the epochs before NotedFrom it may lack some.
	Replaced  []customers.Replaced
	NotedFrom duty.Epoch
	// OwnTerms are the terms of Customers in which it has a fee recipient of its own, and DoubtedTerms one that the pool has left.
	OwnTerms, DoubtedTerms termAccounts

	Members [][]cluster.OperatorID // by generation; a stop has none
	Tenures []survey.Tenure        // of the generations that have begun, oldest first
}

func (v *Validator) customer(term int32) string {
	if len(v.Customers) == 0 {
		return ""
	}
	return v.Customers[term].Name
}

// heldIn returns the generation that held a validator in an epoch. It reports false if the pool did not hold it then.
func (v *Validator) heldIn(epoch duty.Epoch) (generation uint32, _ bool) {
	for _, tenure := range slices.Backward(v.Tenures) {
		if tenure.From <= epoch {
			return tenure.Generation, len(v.Members[tenure.Generation]) > 0 && !tenure.Refused
		}
	}
	return 0, false
}

// isInDoubt reports whether an epoch may belong to either of two committees, or to the pool and to nobody.
// A stop that nobody shows counts as on time, since its doubt would keep the whole pool from being booked for ever.
// Each report names such a stop.
func (v *Validator) isInDoubt(epoch duty.Epoch) bool {
	for i, tenure := range slices.Backward(v.Tenures) {
		switch {
		case tenure.From > epoch:
		case !tenure.Guessed || len(v.Members[tenure.Generation]) == 0:
			return false
		case i == 0 || tenure.Unjudged || v.Tenures[i-1].Refused || !slices.Equal(v.Members[tenure.Generation], v.Members[tenure.Generation-1]):
			return true
		}
	}
	return false
}

// UnseenStop is a stop of which nothing shows when it took effect. The key is booked only up to the epoch for which it was due.
type UnseenStop struct {
	PublicKey tbls.PublicKey `json:"pubkey"`
	Due       duty.Epoch     `json:"due_epoch"` // the first that is not booked
}

// unseenStops returns those that may have left some of a span's income out.
func (r *Roll) unseenStops(span Span) (stops []UnseenStop) {
	for _, v := range r.Validators {
		for i, t := range v.Tenures {
			isOver := i+1 < len(v.Tenures) && v.Tenures[i+1].From <= span.From
			if i > 0 && t.Guessed && len(v.Members[t.Generation]) == 0 && !v.Tenures[i-1].Refused && t.From <= span.To && !isOver {
				stops = append(stops, UnseenStop{v.PublicKey, t.From})
			}
		}
	}
	return stops
}

// ask names some validators, given their positions by index, with their fee recipients of an epoch.
func (r *Roll) ask(positions map[duty.ValidatorIndex]int, epoch duty.Epoch) Asked {
	return Asked{
		Indices: slices.Collect(maps.Keys(positions)),
		FeeRecipient: func(index duty.ValidatorIndex) duty.Address {
			return r.FeeRecipient(&r.Validators[positions[index]], epoch)
		},
		HasHad: func(index duty.ValidatorIndex, account duty.Address) bool {
			_, wasDue := r.dueIn(account, &r.Validators[positions[index]], epoch)
			return wasDue
		},
	}
}

func (r *Roll) epochNow() duty.Epoch {
	slot, _ := r.Chain.SlotAt(time.Now())
	return r.Chain.EpochOf(slot)
}

var errNoLog = errors.New("the pool has no records on the chain yet, and so no accounts; a pool of an earlier release must migrate first")

// Learn takes the pool's validators from a look at its log. It asks operators only about handovers that it has not seen
// certified. One call may run at a time, beside any other method.
func (k *Keeper) Learn(look coordinator.Look) error {
	roll, err := k.readRoll(look)
	if err != nil {
		k.rollProblem.Store(&err)
		return err
	}
	k.SetRoll(roll)
	return nil
}

// SetRoll is Learn for a roll that is at hand.
func (k *Keeper) SetRoll(roll *Roll) {
	k.roll.Store(roll)
	k.rollProblem.Store(nil)
}

func (k *Keeper) readRoll(look coordinator.Look) (*Roll, error) {
	head := look.State()
	final, until := look.Final()
	if !head.Opened || head.Chain() == nil {
		return nil, cmp.Or(look.CheckCurrent(), errNoLog)
	}
	roll := &Roll{
		Chain: head.Chain(), Until: until, Behind: look.CheckCurrent(), IzarKeys: look.IzarKeyFinder(), owners: k.Owners,
		Validators: make([]Validator, final.ValidatorIDs), Operators: map[cluster.OperatorID]string{},
		FeeRecipient: func(v *Validator, epoch duty.Epoch) duty.Address { return head.PolicyAt(v.ID, epoch).FeeRecipient },
		Policies:     func(v *Validator) []mandate.PoolPolicy { return head.PolicyChanges(v.ID) },
	}
	for id, record := range head.Operators {
		roll.Operators[id] = record.Name
	}
	var book customers.Book
	book, roll.NoCustomers = look.Customers()
	hasNamedCustomers := slices.ContainsFunc(head.PolicyChanges(manifest.Digest{}), func(p mandate.PoolPolicy) bool {
		return k.Owners.isCustomers(p.Policy.FeeRecipient)
	})
	for v := range final.Validators() {
		if v.Newest() == nil {
			continue
		}
		entry := Validator{ID: v.ValidatorID, PublicKey: v.PublicKey, Graffiti: head.PolicyAt(v.ValidatorID, roll.epochNow()).Graffiti}
		entry.Joined = max(v.Generation(0).FirstEpoch, poolstate.Lead) - poolstate.Lead
		for _, generation := range v.Generations {
			entry.Members = append(entry.Members, generation.Members)
		}
		if entry.Customers = book.Terms(v.ValidatorID); len(v.OwnPolicies) > 0 || hasNamedCustomers {
			roll.noteBackdatings(&entry, book[v.ValidatorID].Backdatings)
			roll.splitTerms(&entry, head.PolicyChanges(v.ValidatorID), head.Policies)
		}
		roll.Validators[v.Position] = entry
	}
	if err := k.learnTenures(look, roll); err != nil {
		return nil, err
	}
	return roll, roll.endHaltedImports(look)
}
