//go:build !linux

package operator

// RelaxTimers needs Linux. Elsewhere an operator only uses more CPU.
func RelaxTimers() {}
