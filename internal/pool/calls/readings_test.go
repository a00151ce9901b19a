package calls

import (
	"context"
	"crypto/ed25519"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// serveReadings is an operator that has no record until a moment, and then so many.
func serveReadings(conn *keyapi.Conn, records uint64, from time.Time) {
	for r, err := conn.Next(time.Hour); err == nil; r, err = conn.Next(time.Hour) {
		if r.Step == keyapi.Greet.Name {
			_ = keyapi.Greet.Serve(conn, r, keyapi.InTurn(func(keyapi.Greeting) (keyapi.Welcome, error) {
				return keyapi.Welcome{Version: keyapi.Version}, nil
			}))
			continue
		}
		_ = keyapi.ReadLog.Serve(conn, r, keyapi.InTurn(func(keyapi.None) (has keyapi.Readings, _ error) {
			if !time.Now().Before(from) {
				has.Head.Count, has.Final.Count = records, records
			}
			return has, nil
		}))
	}
}

// The mandates of 400,000 keys are 1,563 records, which took operators three minutes.
func TestOperatorsGetTimeForAsManyRecordsAsWereJustSent(t *testing.T) {
	const records, slot, folding = 1563, 12 * time.Second, 3 * time.Minute
	for justSent, want := range map[int]struct {
		behind int
		took   time.Duration
	}{records: {0, folding}, 1: {1, 2*slot + slot/8}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			conns := Caller{
				Operators: manifest.Roster{1: {ID: 1}}, Timeout: DefaultTimeout,
				Dial: func(context.Context, manifest.OperatorRecord, ed25519.PrivateKey) (*keyapi.Conn, error) {
					ours, theirs := net.Pipe()
					go serveReadings(&keyapi.Conn{Conn: theirs}, records, began.Add(folding))
					return &keyapi.Conn{Conn: ours}, nil
				},
			}.Connect(t.Context(), nil)
			defer conns.Close()
			behind := AwaitReadings(t.Context(), conns, []cluster.OperatorID{1}, records, records, justSent, slot)
			if took := time.Since(began); len(behind) != want.behind || took != want.took {
				t.Errorf("after %d records, %v are behind in %v", justSent, behind, took)
			}
		})
	}
}
