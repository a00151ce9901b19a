package duty

// Watermark is the minimal slashing protection of EIP-3076: one line through all that a validator signs.
//
// A vote over the line has a source of at least Source and a target of at least Target. A block over it has a slot of at least Slot.
// A vote under the line has a source of at most Source and a target below Target. A block under it has a slot below Slot.
// So no message under the line conflicts with a message over it.
//
// As a low watermark, it allows only what lies over it, and zero allows everything. As a signing limit, it allows only what lies under it.
type Watermark struct {
	Source Epoch `json:"source" codec:"1,source"` // a source epoch
	Target Epoch `json:"target" codec:"2,target"` // a target epoch
	// A proposal slot. As a low watermark, the three are the lowest that may be signed. As a signing limit, every signed
	// source is at most `source`, and every target and slot is below.
	Slot Slot `json:"slot" codec:"3,slot"`
}

// Max returns the higher of each field: the low watermark that forbids all that either one forbids.
func (w Watermark) Max(other Watermark) Watermark {
	return Watermark{max(w.Source, other.Source), max(w.Target, other.Target), max(w.Slot, other.Slot)}
}

// Min returns the lower of each field: the signing limit that forbids all that either one forbids.
func (w Watermark) Min(other Watermark) Watermark {
	return Watermark{min(w.Source, other.Source), min(w.Target, other.Target), min(w.Slot, other.Slot)}
}

// Covers reports whether w is at least as high as other in every field.
func (w Watermark) Covers(other Watermark) bool { return w.Max(other) == w }
