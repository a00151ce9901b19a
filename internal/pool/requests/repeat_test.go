package requests

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestAWithdrawalIsInOneSetOnly(t *testing.T) {
	dir := t.TempDir()
	write := func(kind string, data ...byte) (Written, error) {
		var all []Request
		for _, d := range data {
			all = append(all, Request{Call: anchor.Call{Data: []byte{d}}, From: duty.Address{1}})
		}
		return Write(dir, kind, 1, all)
	}
	for _, kind := range []string{Withdrawals, "exit"} {
		for _, again := range []bool{false, true} {
			if written, err := write(kind, 1, 2); err != nil || written.Again != again {
				t.Fatalf("%s: got %+v and %v", kind, written, err)
			}
		}
		if _, err := write(kind, 2); errors.Is(err, ErrWrittenBefore) != (kind == Withdrawals) {
			t.Errorf("%s: a part of the first set gives %v", kind, err)
		}
		if _, err := write(kind, 3); err != nil {
			t.Error(err)
		}
	}
}
