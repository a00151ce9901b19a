//go:build !linux

package sysmon

// Slow needs Linux. Elsewhere a process only uses more CPU.
func Slow() {}
