package coordinator

// HasNoteOf reports whether the folder or its store has noted a validator's order, whichever try leads.
func (p *Pool) HasNoteOf(v *validator) bool { return (&command{Pool: p}).isOrderedHere(v) }

// HasOldNoteOf is HasNoteOf for the only form of note that v0.3.0 knows.
func (p *Pool) HasOldNoteOf(v *validator) bool {
	key, terms := p.firstOrder(v)
	notes, err := p.notes()
	return err != nil || notes.Ordered(p.orderDigest(key, terms.Credentials, terms.Gwei, terms.Own))
}
