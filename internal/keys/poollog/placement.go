package poollog

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	// defaultHardLabel is the only hard label until the pool chooses.
	defaultHardLabel = "provider"
	maxHardLabels    = 16
	// maxCorrected is the most labels of one operator that the pool may correct.
	maxCorrected = 16
)

// PlacementChange is an order that changes where new seats may go. It moves no seat.
type PlacementChange struct {
	Hard        *HardLabels          `codec:"1,hard"` // nil leaves the hard labels as they are
	Corrections []LabelCorrection    `codec:"2,corrections"`
	Bar         []cluster.OperatorID `codec:"3,bar"`
	Lift        []cluster.OperatorID `codec:"4,lift"`
}

// HardLabels names, in lower case, the labels of which no value may be on more than f members of a new committee.
type HardLabels struct {
	Keys []string `codec:"1,keys"`
}

// LabelCorrection overrules an operator's own word on one label. An empty value ends the correction.
type LabelCorrection struct {
	Operator cluster.OperatorID `codec:"1,operator"`
	Key      string             `codec:"2,key"` // in lower case
	Value    string             `codec:"3,value"`
}

// Placement is what the log says of where new seats may go. Its zero value is that of a new pool.
//
// The log itself enforces only the bars. The labels guide whoever drafts a move, since an operator's later record can
// change a label with no entry.
type Placement struct {
	hard      *HardLabels
	corrected map[cluster.OperatorID]map[string]string
	barred    map[cluster.OperatorID]bool
}

// Hard returns the keys of the hard labels, in lower case.
func (p Placement) Hard() []string {
	if p.hard == nil {
		return []string{defaultHardLabel}
	}
	return slices.Clone(p.hard.Keys)
}

// Barred reports whether an operator may keep its seats, but gain none.
func (p Placement) Barred(id cluster.OperatorID) bool { return p.barred[id] }

// Corrected returns the labels that the pool has set for an operator.
func (p Placement) Corrected(id cluster.OperatorID) map[string]string {
	return maps.Clone(p.corrected[id])
}

// Labels returns a record's labels as the pool has corrected them, in lower case.
func (p Placement) Labels(record manifest.OperatorRecord) (hard, soft map[string]string) {
	soft = map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(record.Labels)) {
		soft[strings.ToLower(key)] = strings.ToLower(record.Labels[key])
	}
	for key, value := range p.corrected[record.ID] {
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

// MayGainSeat reports whether an operator is admitted, and not barred.
func (s *State) MayGainSeat(id cluster.OperatorID) bool {
	return s.Admitted(id) && !s.Placement.Barred(id)
}

// changePlacement copies each map that it changes, since earlier states share them.
func (s *State) changePlacement(change *PlacementChange) error {
	if err := s.checkPlacement(change); err != nil {
		return err
	}
	next := Placement{
		hard:      s.Placement.hard,
		corrected: map[cluster.OperatorID]map[string]string{},
		barred:    map[cluster.OperatorID]bool{},
	}
	maps.Copy(next.corrected, s.Placement.corrected)
	maps.Copy(next.barred, s.Placement.barred)
	if change.Hard != nil {
		next.hard = change.Hard
	}
	for _, correction := range change.Corrections {
		labels := map[string]string{}
		maps.Copy(labels, next.corrected[correction.Operator])
		labels[correction.Key] = correction.Value
		if correction.Value == "" {
			delete(labels, correction.Key)
		}
		if len(labels) > maxCorrected {
			return fmt.Errorf("the pool corrects at most %d labels of one operator", maxCorrected)
		}
		next.corrected[correction.Operator] = labels
	}
	for _, id := range change.Lift {
		delete(next.barred, id)
	}
	for _, id := range change.Bar {
		next.barred[id] = true
	}
	s.Placement = next
	s.closeRulesMoves() // they were held to the former labels and bars
	return nil
}

func (s *State) checkPlacement(change *PlacementChange) error {
	if max(len(change.Corrections), len(change.Bar), len(change.Lift)) > MaxItems {
		return fmt.Errorf("a mandate corrects at most %d labels, and bars at most %[1]d operators", MaxItems)
	}
	if change.Hard != nil {
		if len(change.Hard.Keys) > maxHardLabels {
			return fmt.Errorf("at most %d labels can be hard", maxHardLabels)
		}
		if err := forEach(change.Hard.Keys, checkLabelKey); err != nil {
			return err
		}
	}
	named := slices.Concat(change.Bar, change.Lift)
	for _, correction := range change.Corrections {
		named = append(named, correction.Operator)
		if err := correction.check(); err != nil {
			return err
		}
	}
	for _, id := range named {
		if _, known := s.Operators[id]; !known {
			return fmt.Errorf("the pool has not admitted operator %d", id)
		}
	}
	return nil
}

func (c LabelCorrection) check() error {
	if err := checkLabelKey(c.Key); err != nil || c.Value == "" {
		return err
	}
	return manifest.CheckLabel(c.Key, c.Value)
}

func checkLabelKey(key string) error {
	if key != strings.ToLower(key) {
		return fmt.Errorf("the label %.70q must be in lower case", key)
	}
	return manifest.CheckLabel(key, "any")
}

// split returns orders that each fit a mandate, and together say what the change says.
func (c *PlacementChange) split() (orders []Order) {
	if c.Hard != nil {
		orders = append(orders, Order{Placement: &PlacementChange{Hard: c.Hard}})
	}
	return slices.Concat(
		orders,
		chunks(c.Corrections, MaxItems, func(some []LabelCorrection) Order {
			return Order{Placement: &PlacementChange{Corrections: some}}
		}),
		chunks(c.Lift, MaxItems, func(ids []cluster.OperatorID) Order {
			return Order{Placement: &PlacementChange{Lift: ids}}
		}),
		chunks(c.Bar, MaxItems, func(ids []cluster.OperatorID) Order {
			return Order{Placement: &PlacementChange{Bar: ids}}
		}),
	)
}

func (c *PlacementChange) summary() string {
	var parts []string
	if c.Hard != nil {
		parts = append(parts, fmt.Sprintf("make only the labels %v hard", c.Hard.Keys))
	}
	for _, correction := range c.Corrections {
		part := fmt.Sprintf("give operator %d the label %s=%s", correction.Operator, correction.Key, correction.Value)
		if correction.Value == "" {
			part = fmt.Sprintf("take operator %d at its word on the label %s", correction.Operator, correction.Key)
		}
		parts = append(parts, part)
	}
	if len(c.Lift) > 0 {
		parts = append(parts, fmt.Sprintf("lift the bar on operators %v", c.Lift))
	}
	if len(c.Bar) > 0 {
		parts = append(parts, fmt.Sprintf("bar operators %v from new seats", c.Bar))
	}
	if len(parts) == 0 {
		return "leave the placement as it is"
	}
	return strings.Join(parts, ", and ")
}
