package coordinator

// HasNoteOf reports whether the folder or its store has noted a validator's order, whichever try leads.
func (p *Pool) HasNoteOf(v *validator) bool { return (&command{Pool: p}).isOrderedHere(v) }
