// Package sysmon slows down the Go runtime's monitor thread, which goes by that name.
//
// While a process works, the monitor wakes every 20 µs. It also moves the process to another thread during each
// signature. That takes up to a quarter of an operator's CPU. Linux's timer slack lets the kernel wake the monitor
// late. Only the monitor gets the slack, so the program's own timers stay punctual.
//
// The price: a system call or a goroutine that keeps a processor is noticed some 20 ms later.
package sysmon
