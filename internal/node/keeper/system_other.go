//go:build !linux

package keeper

import (
	"os"
	"syscall"
	"time"
)

// diesWithParent leaves it to the worker to notice the end of its line.
func diesWithParent() *syscall.SysProcAttr { return nil }

// newMemory returns a file that has no name, and ends with the last process that has it.
func newMemory() (*os.File, error) {
	file, err := os.CreateTemp("", "splitkey-stamp")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// alarm rings at every Tick, since only Linux has a timer that another process can put off.
type alarm struct{ file *os.File }

func newAlarm() (*alarm, error) {
	file, err := os.Open(os.DevNull)
	return &alarm{file}, err
}

func alarmOf(int) *alarm { return new(alarm) }

func (*alarm) set(time.Duration) {}

func (*alarm) wait() error {
	time.Sleep(Tick)
	return nil
}
