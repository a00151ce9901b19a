package sockets

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAProcessThatReadsNothingStillAcknowledges(t *testing.T) {
	tier.RealTime(t)
	listener, err := TCP.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	conn, err := TCP.Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	before, known := AcksOf(conn)
	if !known {
		t.Skip("this kernel counts no acknowledged bytes")
	}
	if _, err := conn.Write([]byte("vote")); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		if acks, _ := AcksOf(conn); acks.Bytes == before.Bytes+4 && !acks.Owed {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%+v, after %+v", acks, before)
		}
	}
}
