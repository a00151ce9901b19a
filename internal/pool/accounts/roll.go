package accounts

import (
	"cmp"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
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
	IzarKeys     coordinator.IzarKeyFinder
}

// Validator is one validator of a Roll.
type Validator struct {
	ID        manifest.Digest
	PublicKey tbls.PublicKey
	Graffiti  string                 // as it is now
	Customers []customers.Term       // oldest first, from epoch 0; or none
	Members   [][]cluster.OperatorID // by generation; a stop has none
	Tenures   []survey.Tenure        // of the generations that have begun, oldest first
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
			return tenure.Generation, len(v.Members[tenure.Generation]) > 0
		}
	}
	return 0, false
}

// ask names some validators, given their positions by index, with their fee recipients of an epoch.
func (r *Roll) ask(positions map[duty.ValidatorIndex]int, epoch duty.Epoch) Asked {
	return Asked{slices.Collect(maps.Keys(positions)), func(index duty.ValidatorIndex) duty.Address {
		return r.FeeRecipient(&r.Validators[positions[index]], epoch)
	}}
}

func (r *Roll) epochNow() duty.Epoch {
	slot, _ := r.Chain.SlotAt(time.Now())
	return r.Chain.EpochOf(slot)
}

var handoversFormat = codec.Define[handoversFile]("accounts handovers", 1) // `accounts/handovers`, followed by its SHA-256

// handoversFile keeps what certificates have said, since operators and the pool's store drop the older ones.
type handoversFile struct {
	Pool       manifest.Digest `codec:"1,pool_id"`    // the pool
	Validators []handovers     `codec:"2,validators"` // those with a certified handover
}

type handovers struct {
	Position int             `codec:"1,position"` // the validator's, in the pool's log
	Tenures  []survey.Tenure `codec:"2,tenures"`  // oldest first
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
		Chain: head.Chain(), Until: until, Behind: look.CheckCurrent(), IzarKeys: look.IzarKeyFinder(),
		Validators: make([]Validator, final.ValidatorIDs), Operators: map[cluster.OperatorID]string{},
		FeeRecipient: func(v *Validator, epoch duty.Epoch) duty.Address { return head.PolicyAt(v.ID, epoch).FeeRecipient },
	}
	for id, record := range head.Operators {
		roll.Operators[id] = record.Name
	}
	path := filepath.Join(k.store.dir, "handovers")
	known, err := k.readHandovers(path)
	if err != nil {
		return nil, err
	}
	var book customers.Book
	book, roll.NoCustomers = look.Customers()
	var unsure []*poolstate.Validator
	for v := range final.Validators() {
		if v.Newest() == nil {
			continue
		}
		entry := Validator{ID: v.ValidatorID, PublicKey: v.PublicKey, Tenures: known[v.Position]}
		entry.Customers, entry.Graffiti = book.Terms(v.ValidatorID), head.PolicyAt(v.ValidatorID, roll.epochNow()).Graffiti
		for _, generation := range v.Generations {
			entry.Members = append(entry.Members, generation.Members)
		}
		// Another process may have read more of the log.
		isAhead := func(t survey.Tenure) bool { return t.Generation >= v.NextGeneration() }
		if entry.Tenures = slices.DeleteFunc(slices.Clone(entry.Tenures), isAhead); len(entry.Tenures) == 0 {
			entry.Tenures = []survey.Tenure{survey.FirstTenure(v)}
		}
		if entry.Tenures[len(entry.Tenures)-1].Generation+1 < v.NextGeneration() {
			unsure = append(unsure, v)
		}
		roll.Validators[v.Position] = entry
	}
	hasNews := false
	err = look.Tenures(unsure, func(position int, tenures []survey.Tenure, isCertified bool) {
		entry := &roll.Validators[position]
		last := entry.Tenures[len(entry.Tenures)-1].Generation
		for _, tenure := range tenures {
			if tenure.Generation > last && int(tenure.Generation) < len(entry.Members) {
				entry.Tenures = append(entry.Tenures, tenure)
			}
		}
		if isCertified {
			known[position], hasNews = entry.Tenures, true
		}
	})
	if err == nil && hasNews {
		file := handoversFile{Pool: k.store.pool}
		for _, position := range slices.Sorted(maps.Keys(known)) {
			file.Validators = append(file.Validators, handovers{position, known[position]})
		}
		_ = disk.Save(path, withChecksum(handoversFormat.Encode(&file))) // a folder that we may only read still gives reports
	}
	return roll, err
}

func (k *Keeper) readHandovers(path string) (map[int][]survey.Tenure, error) {
	known := map[int][]survey.Tenure{}
	switch file, err := readFile(path, handoversFormat); {
	case isLost(err): // the operators are asked again
	case err != nil:
		return nil, err
	case file.Pool != k.store.pool:
		return nil, errOtherPool(path)
	default:
		for _, v := range file.Validators {
			known[v.Position] = v.Tenures
		}
	}
	return known, nil
}
