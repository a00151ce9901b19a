package poollog

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// MandateFileFormat is that of a MandateFile.
var MandateFileFormat = codec.Define[MandateFile]("mandate file", 1)

// MandateFile carries mandates to the guardian's machine and back.
type MandateFile struct {
	Mandates []Mandate `codec:"1,mandates"`
	Log      *Excerpt  `codec:"100,log"` // in a draft that reshares, withdraws or gives up
	// These are the drafter's word, in a draft that gives seats. No signature covers them.
	Takeovers []manifest.Digest `codec:"101,takeovers"` // those of its log
	Risked    []tbls.PublicKey  `codec:"102,risked"`    // the keys that have passed the gate with no evidence
	// Witnesses are those of a takeover, in its draft and in its note. Another branch may give their ids to others.
	Witnesses manifest.Committee `codec:"103,witnesses"`
	Unknown   codec.Unknown
}

// LoadMandateFile reads a mandate file, and checks only that each mandate has one order.
func LoadMandateFile(path string) (*MandateFile, error) {
	file, err := manifest.Load(path, MandateFileFormat)
	if err != nil {
		return nil, err
	}
	for i := range file.Mandates {
		if err := file.Mandates[i].checkShape(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return file, nil
}

// Text returns the text form, which manifest.Save writes.
func (f MandateFile) Text() []byte { return MandateFileFormat.EncodeText(&f) }

// SignAll adds the signatures of these guardian keys to each mandate.
func SignAll(mandates []Mandate, guardianKeys ...ed25519.PrivateKey) {
	for i := range mandates {
		for _, key := range guardianKeys {
			mandates[i].Sign(key)
		}
	}
}

// Draft returns the unsigned mandates for some orders. It splits a long order, skips an empty one, and chains the
// mandates to the log's last. It fails if the log would refuse one of them, so that the guardian never signs in vain.
func Draft(state *State, orders ...Order) ([]Mandate, error) {
	var drafts []Mandate
	for _, order := range orders {
		drafts = append(drafts, order.drafts()...)
	}
	return state.chain(drafts)
}

func (o Order) drafts() (drafts []Mandate) {
	for _, part := range o.split() {
		drafts = append(drafts, Mandate{Order: part})
	}
	return drafts
}

// chain completes some drafts, and tries them in turn on a copy of the state.
func (s *State) chain(drafts []Mandate) ([]Mandate, error) {
	trial := s.clone()
	for i := range drafts {
		drafts[i].Pool = s.Pool
		if err := drafts[i].checkShape(); err != nil {
			return nil, err
		}
		if err := trial.try(&drafts[i]); err != nil {
			return nil, err
		}
	}
	return drafts, nil
}

// try chains a draft to the state's last mandate, and carries it out.
func (s *State) try(draft *Mandate) error {
	switch {
	case draft.IsChained():
		draft.Previous = s.LastMandate
		return s.carryOut(draft)
	case draft.HotKey != nil:
		return s.Guardian.Check(draft.HotKey.Key)
	case draft.Takeover != nil:
		draft.Previous = draft.Takeover.Kept
		return s.checkTakeover(draft.Takeover)
	}
	return nil
}

// split returns orders that each fit a mandate, and together say what o says.
func (o Order) split() []Order {
	switch {
	case o.Create != nil:
		return chunks(o.Create.Moves, MaxItems, func(moves []Move) Order {
			return Order{Create: &Create{o.Create.Credentials, o.Create.Gwei, o.Create.Own, moves}}
		})
	case o.Import != nil:
		return chunks(o.Import.Moves, MaxItems, func(moves []Move) Order {
			return Order{Import: &Import{o.Import.Own, moves}}
		})
	case o.OwnPolicy != nil:
		return chunks(o.OwnPolicy.Validators, MaxItems, func(named []Named) Order {
			return Order{OwnPolicy: &ValidatorsPolicy{o.OwnPolicy.From, o.OwnPolicy.Own, named}}
		})
	case o.Placement != nil:
		return o.Placement.split()
	case len(o.Stop) > 0:
		return chunks(o.Stop, maxStops, func(stops []Stop) Order { return Order{Stop: stops} })
	case len(o.Free) > 0:
		return chunks(o.Free, MaxItems, func(named []Named) Order { return Order{Free: named} })
	case len(o.TopUp) > 0:
		return chunks(o.TopUp, MaxItems, func(topUps []TopUp) Order { return Order{TopUp: topUps} })
	case o.WithdrawalAddress != nil:
		return []Order{o}
	case o.Policy != nil, o.Vouch != nil, len(o.Witnesses) > 0, o.Guardian != nil, o.Delay != nil,
		o.HotKey != nil, o.Takeover != nil, o.Rule != nil:
		return []Order{o}
	}
	return slices.Concat(
		chunks(o.Reshare, MaxItems, func(moves []Move) Order { return Order{Reshare: moves} }),
		chunks(o.Withdraw, MaxItems, func(tickets []manifest.Digest) Order { return Order{Withdraw: tickets} }),
		chunks(o.GiveUp, MaxItems, func(tickets []manifest.Digest) Order { return Order{GiveUp: tickets} }),
		chunks(o.Retire, MaxItems, func(ids []cluster.OperatorID) Order { return Order{Retire: ids} }),
		chunks(o.Admit, MaxAdmitted, func(records []manifest.OperatorRecord) Order { return Order{Admit: records} }),
		chunks(o.Cancel, MaxItems, func(targets []manifest.Digest) Order { return Order{Cancel: targets} }),
		chunks(o.Exit, MaxItems, func(keys []tbls.PublicKey) Order { return Order{Exit: keys} }),
	)
}

func chunks[T any](items []T, size int, order func([]T) Order) (orders []Order) {
	for chunk := range slices.Chunk(items, size) {
		orders = append(orders, order(chunk))
	}
	return orders
}

// ErrStale says that a mandate does not name the log's last mandate as its previous one.
var ErrStale = errors.New("the pool has carried out another mandate since this one was drafted: draft it again")
