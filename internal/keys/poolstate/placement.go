package poolstate

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	// defaultHardLabel is the only hard label until the pool chooses.
	defaultHardLabel = "provider"
	maxHardLabels    = 16
	// maxCorrected is the most labels of one operator that the pool may correct.
	maxCorrected = 16
)

// Placement is what the log says of where new seats may go. Its zero value is that of a new pool.
//
// The log itself enforces only the bars. The labels guide whoever drafts a move, since an operator's later record can
// change a label with no entry.
type Placement struct {
	Chosen      *mandate.HardLabels                      `codec:"1,hard"`        // nil until the pool chooses
	Corrections map[cluster.OperatorID]map[string]string `codec:"2,corrections"` // by operator and label
	Bars        map[cluster.OperatorID]bool              `codec:"3,bars"`        // the operators that gain no seat
}

// Hard returns the keys of the hard labels, in lower case.
func (p Placement) Hard() []string {
	if p.Chosen == nil {
		return []string{defaultHardLabel}
	}
	return slices.Clone(p.Chosen.Keys)
}

// Barred reports whether an operator may keep its seats, but gain none.
func (p Placement) Barred(id cluster.OperatorID) bool { return p.Bars[id] }

// Corrected returns the labels that the pool has set for an operator.
func (p Placement) Corrected(id cluster.OperatorID) map[string]string {
	return maps.Clone(p.Corrections[id])
}

// Labels returns a record's labels as the pool has corrected them, in lower case.
func (p Placement) Labels(record manifest.OperatorRecord) (hard, soft map[string]string) {
	soft = map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(record.Labels)) {
		soft[strings.ToLower(key)] = strings.ToLower(record.Labels[key])
	}
	for key, value := range p.Corrections[record.ID] {
		soft[key] = strings.ToLower(value)
	}
	hard = map[string]string{}
	for _, key := range p.Hard() {
		if soft[key] != "" {
			hard[key] = soft[key]
			delete(soft, key)
		}
	}
	return hard, soft
}

// With returns the placement after a change, in a pool with these operators.
func (p Placement) With(change *mandate.PlacementChange, operators manifest.Roster) (Placement, error) {
	named := slices.Concat(change.Bar, change.Lift)
	for _, correction := range change.Corrections {
		named = append(named, correction.Operator)
	}
	if err := checkKnown(operators, named); err != nil {
		return p, err
	}
	next := Placement{p.Chosen, copied(p.Corrections), copied(p.Bars)}
	if change.Hard != nil {
		if len(change.Hard.Keys) > maxHardLabels {
			return p, fmt.Errorf("at most %d labels can be hard", maxHardLabels)
		}
		if err := forEach(change.Hard.Keys, checkLabelKey); err != nil {
			return p, err
		}
		next.Chosen = change.Hard
	}
	if err := forEach(change.Corrections, next.correct); err != nil {
		return p, err
	}
	for _, id := range change.Lift {
		delete(next.Bars, id)
	}
	for _, id := range change.Bar {
		next.Bars[id] = true
	}
	return next, nil
}

// correct changes the outer map, which the caller has copied.
func (p Placement) correct(c mandate.LabelCorrection) error {
	labels := copied(p.Corrections[c.Operator])
	p.Corrections[c.Operator] = labels
	if err := checkLabelKey(c.Key); err != nil || c.Value == "" {
		delete(labels, c.Key)
		return err
	}
	if labels[c.Key] = c.Value; len(labels) > maxCorrected {
		return fmt.Errorf("the pool corrects at most %d labels of one operator", maxCorrected)
	}
	return manifest.CheckLabel(c.Key, c.Value)
}

func checkLabelKey(key string) error {
	if key != strings.ToLower(key) {
		return fmt.Errorf("the label %.70q must be in lower case", key)
	}
	return manifest.CheckLabel(key, "any")
}

// MayGainSeat reports whether an operator is admitted, and not barred.
func (t *Terms) MayGainSeat(id cluster.OperatorID) bool {
	return t.Admitted(id) && !t.Placement.Barred(id)
}

func (s *State) changePlacement(change *mandate.PlacementChange) (err error) {
	s.closeRulesMoves() // they were held to the former labels and bars
	s.Placement, err = s.Placement.With(change, s.Operators)
	return err
}
