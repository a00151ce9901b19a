package poolstate

// NeedsMembersClaim reports whether the pool signs for a key that it has imported before there were claims.
func (v *Validator) NeedsMembersClaim() bool {
	first := v.Generation(0)
	return first != nil && first.Kind == Import && first.OfOldLog() && !v.Halted && !v.HasLeft()
}
