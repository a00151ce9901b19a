package monitor

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAMoveThatCannotBeSavedLeavesTheStatusWhereItWas(t *testing.T) {
	tier.RealTime(t)
	contactFile := filepath.Join(t.TempDir(), "status.json")
	s, err := Serve(sockets.TCP, "127.0.0.1:0", nil, contactFile, seated(t, 1))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = s.Close() }()
	former := s.listener.Addr().String()
	if err := os.MkdirAll(filepath.Join(contactFile+".new", "in-the-way"), 0o700); err != nil {
		t.Fatal(err)
	}
	if s.Move("localhost:0", nil) == nil {
		t.Fatal("the move was not refused")
	}
	conn, err := net.Dial("tcp", former)
	if err != nil {
		t.Fatalf("the status is gone: %v", err)
	}
	_ = conn.Close()
}
