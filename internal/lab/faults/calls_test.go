package faults

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestACallThatSendsReceiptsIsDelayedOnceAndNotForEachPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		timetable := &Timetable{Operator: 1, SlotMS: 1000, Network: scenario.Network{RTTMS: [][]float64{{100}}}}
		call := timetable.Call(t.Context(), near, 2)
		defer func() { _ = call.Close() }()
		sent := bytes.Repeat([]byte("0123456789"), 100_000)
		go func() { _, _ = io.Copy(io.Discard, far) }()
		go func() {
			for err := error(nil); err == nil; _, err = call.Write([]byte{0}) {
				time.Sleep(time.Millisecond)
			}
		}()
		go func() {
			_, _ = far.Write(sent)
			_ = far.Close()
		}()
		began := time.Now()
		got, err := io.ReadAll(call)
		if took := time.Since(began); err != nil || !bytes.Equal(got, sent) || took < 50*time.Millisecond || took > 100*time.Millisecond {
			t.Errorf("%d bytes of %d came in %v: %v", len(got), len(sent), took, err)
		}
		time.Sleep(time.Second)
	})
}
