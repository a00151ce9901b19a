package poollog

import (
	"errors"
	"slices"
)

// A takeover may keep a logged move or stop that an earlier one had dropped, and the log cannot tell. The key may have
// gone to other members in between, or stayed in service. Only commands ask for evidence of that, and a thief of the
// hot key runs none. So members go by whether the guardian has ordered the generation since the last takeover.

// ErrNotOrdered is how a former member refuses a resharing for want of that order. A pool knows it by its text.
var ErrNotOrdered = errors.New("it is from before a takeover, and we are not cleared, so the guardian must order it again")

// IsOrdered reports whether a generation, or the open move to it, has been ordered since the last takeover. The return
// of a dropped sharing does not count, since that takes no evidence. Nor does a stop with an earlier chain's proof.
func (s *State) IsOrdered(v *Validator, generation uint32) bool {
	if int(generation) < len(v.Generations) {
		return v.Generations[generation].ordered == s.Takeover
	}
	return v.Open != nil && v.Open.Generation == generation && v.Open.ordered() == s.Takeover
}

// ordered returns the takeover since which the move counts as an order, or zero.
func (m *OpenMove) ordered() Moment {
	if m.Dropped != nil || m.oldProof {
		return 0
	}
	return m.Takeover
}

// noteOrder is for a move that was just opened. If the log has its generation, the order outlasts a withdrawal of the
// move. So the guardian can have a sharing finished with no new dealing.
func (v *Validator) noteOrder() {
	if at := int(v.Open.Generation); at < len(v.Generations) && v.Open.ordered() != 0 {
		v.Generations = slices.Clone(v.Generations)
		v.Generations[at].ordered = v.Open.ordered()
	}
}
