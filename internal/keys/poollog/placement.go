package poollog

import "fmt"

// changePlacement also closes the auto-replace policy's moves, which were held to the former labels and bars.
func (s *State) changePlacement(change *PlacementChange) (err error) {
	if max(len(change.Corrections), len(change.Bar), len(change.Lift)) > MaxItems {
		return fmt.Errorf("a mandate corrects at most %d labels, and bars at most %[1]d operators", MaxItems)
	}
	s.closeRulesMoves()
	s.Placement, err = s.Placement.With(change, s.Operators)
	return err
}
