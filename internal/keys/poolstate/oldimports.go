package poolstate

// MayHaveBeenStopped reports whether a validator is a halted import. The opening halts a key whose stop the old log lacks,
// and does not say why, so each such key may be its owner's again.
func (v *Validator) MayHaveBeenStopped() bool { return v.Halted && v.Imported() && !v.HasLeft() }

// NeedsMembersClaim reports whether the pool signs for a key that it has imported before there were claims.
func (v *Validator) NeedsMembersClaim() bool {
	first := v.Generation(0)
	return first != nil && first.Kind == Import && first.OfOldLog() && !v.Halted && !v.HasLeft()
}
