package accounts

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

var handoversFormat = codec.Define[handoversFile]("accounts handovers", 1) // `accounts/handovers`, followed by its SHA-256

// handoversFile keeps what certificates have said, since operators and the pool's store drop the older ones.
type handoversFile struct {
	Pool       manifest.Digest `codec:"1,pool_id"`    // the pool
	Validators []handovers     `codec:"2,validators"` // those with a certified handover, or with a checked import
}

type handovers struct {
	Position int             `codec:"1,position"` // the validator's, in the pool's log
	Tenures  []survey.Tenure `codec:"2,tenures"`  // oldest first
}

// learnTenures gives each validator of a roll its tenures. It asks about those that the file does not settle.
// A start that is unknown for good is asked about once in each process, since a member that knows it may be back.
func (k *Keeper) learnTenures(look coordinator.Look, roll *Roll) error {
	path := filepath.Join(k.store.dir, "handovers")
	known, err := k.readHandovers(path)
	if err != nil {
		return err
	}
	var unsure []*poolstate.Validator
	final, _ := look.Final()
	for v := range final.Validators() {
		if v.Newest() == nil {
			continue
		}
		// Another process may have read more of the log.
		tenures := slices.Clone(known[v.Position][:min(len(known[v.Position]), len(v.Generations))])
		if len(tenures) == 0 && v.Generation(0).Kind != poolstate.Import {
			tenures = []survey.Tenure{survey.FirstTenure(v)}
		}
		hasGuess := slices.ContainsFunc(tenures, func(t survey.Tenure) bool { return t.Guessed })
		awaitsVerdict := !v.Freed && slices.ContainsFunc(tenures, func(t survey.Tenure) bool { return t.Unjudged })
		if len(tenures) < len(v.Generations) || awaitsVerdict || hasGuess && k.roll.Load() == nil {
			unsure = append(unsure, v)
		}
		roll.Validators[v.Position].Tenures = tenures
	}

	hasNews := false
	err = look.Tenures(unsure, func(position int, told []survey.Tenure, isSettled bool) {
		v := &roll.Validators[position]
		for generation, tenure := range told {
			if generation == len(v.Tenures) && generation < len(v.Members) {
				v.Tenures = append(v.Tenures, tenure)
			} else if generation < len(v.Tenures) && v.Tenures[generation].Guessed {
				v.Tenures[generation] = tenure
			}
		}
		if isSettled && !slices.Equal(known[position], v.Tenures) {
			known[position], hasNews = v.Tenures, true
		}
	})
	if err == nil && hasNews {
		file := handoversFile{Pool: k.store.pool}
		for _, position := range slices.Sorted(maps.Keys(known)) {
			file.Validators = append(file.Validators, handovers{position, known[position]})
		}
		_ = disk.Save(path, withChecksum(handoversFormat.Encode(&file))) // a folder that we may only read still gives reports
	}
	return err
}

// endHaltedImports gives a key that may have been stopped an unseen stop at the migration. What it earns from then on is
// another client's work.
func (r *Roll) endHaltedImports(look coordinator.Look) error {
	final, _ := look.Final()
	openedIn := sync.OnceValues(look.OpenedIn)
	for logged := range final.Validators() {
		if !logged.MayHaveBeenStopped() {
			continue
		}
		from, err := openedIn()
		if err != nil {
			return err
		}
		v := &r.Validators[logged.Position]
		v.Tenures = append(v.Tenures, survey.Tenure{Generation: uint32(len(v.Members)), From: from, Guessed: true})
		v.Members = append(v.Members, nil)
	}
	return nil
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
