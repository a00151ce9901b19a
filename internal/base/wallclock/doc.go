// Package wallclock has the kernel say when the wall clock is set, so that a process need not wake up to look.
package wallclock
