package poolstate

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

type memoryStorage struct{ data []byte }

func (m *memoryStorage) ReadAt(into []byte, at int64) (int, error) {
	return bytes.NewReader(m.data).ReadAt(into, at)
}

func (m *memoryStorage) Append(data []byte) (int64, error) {
	m.data = append(m.data, data...)
	return int64(len(m.data) - len(data)), nil
}

// Branches give one position to several validator ids, and one validator id several positions.
func TestEachBranchStaysAsAMapWasWhereverItsPagesLie(t *testing.T) {
	tier.Slow(t)
	draw := rand.New(rand.NewPCG(3, 4))
	owner := manifest.Key{1}
	definition := manifest.PoolDefinition{Operators: []manifest.OperatorRecord{{ID: 1, Identity: owner}}}
	shelf := &Shelf{Owner: owner, Storage: new(memoryStorage)}
	states, wanted := []*State{newState(definition, 0, FirstTerms(&definition))}, []map[manifest.Digest]*Validator{{}}
	for range 150 {
		from := max(0, len(states)-1-draw.IntN(3))
		s, want := states[from].clone(), maps.Clone(wanted[from])
		for range 20 {
			changeAtRandom(s, want, draw)
		}
		var err error
		switch draw.IntN(8) {
		case 0:
			s, err = Restore(definition, 0, s.Snapshot())
		case 1:
			s, err = RestoreBeside(shelf, definition, 0, s.SnapshotBeside(shelf))
		case 2:
			shelf = &Shelf{Owner: owner, Storage: new(memoryStorage)}
		case 3, 4:
			err = s.Shelve(shelf, draw.IntN(40))
		}
		if err != nil {
			t.Fatal(err)
		}
		states, wanted = append(states, s), append(wanted, want)
	}
	for i, s := range states {
		all := slices.SortedFunc(maps.Values(wanted[i]), func(a, b *Validator) int { return a.Position - b.Position })
		owners := slices.DeleteFunc(slices.Clone(all), func(v *Validator) bool { return !s.concerns(owner)(v) })
		for _, v := range all {
			if !reflect.DeepEqual(s.Validator(v.ValidatorID), v) {
				t.Fatalf("state %d has another validator %v", i, v.ValidatorID)
			}
		}
		same := func(a, b []*Validator) bool { return bytes.Equal(codec.Marshal(a), codec.Marshal(b)) }
		if s.Count() != len(all) || !same(s.InOrder(), all) || !same(slices.Collect(s.Validators()), all) ||
			!same(slices.Collect(s.Concerning(owner)), owners) {
			t.Fatalf("state %d differs", i)
		}
	}
}

func changeAtRandom(s *State, want map[manifest.Digest]*Validator, draw *rand.Rand) {
	validatorID := manifest.Digest{byte(draw.IntN(200)), byte(draw.IntN(2))}
	members := []cluster.OperatorID{cluster.OperatorID(1 + draw.IntN(30)), 1 << 31}
	switch v := s.Validator(validatorID); {
	case v == nil:
		want[validatorID], _ = s.editOrAdd(mandate.Move{ValidatorID: validatorID}, manifest.OwnPolicy{})
		want[validatorID].Open = &OpenMove{Kind: Create, Members: members}
	case draw.IntN(4) == 0:
		s.validators = s.validators.without(v)
		delete(want, validatorID)
	default:
		v = s.edit(v)
		v.PublicKey[0], v.Open, v.Freed, want[validatorID] = 1, nil, draw.IntN(2) == 0, v
		v.Generations = append(slices.Clip(v.Generations), Generation{Members: members, Sharing: validatorID, Record: draw.Uint64N(2)})
	}
}
