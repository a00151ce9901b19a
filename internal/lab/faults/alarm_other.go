//go:build !linux

package faults

func newSystemAlarm(closed <-chan struct{}) alarm { return newTimerAlarm(closed) }
