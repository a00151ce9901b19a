package keeper_test

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// tokenOf returns a token as v0.3.1 makes it, but for the MAC, which no peer can check.
func tokenOf(place, number uint32, at time.Duration) []byte {
	b := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, place), number)
	return append(binary.BigEndian.AppendUint64(b, uint64(at)), make([]byte, 32)...)
}

func tokenFrame(kind byte, token []byte) []byte { return append([]byte{0x81, kind}, token...) }

// expectAnswer has operator 7 give its token to a peer that has just started, and then stops that peer.
func expectAnswer(t *testing.T, file string, given, other []byte) {
	t.Helper()
	var got, want [][]byte
	peer := keeper.NewTokens(func(_ cluster.OperatorID, frame []byte) { got = append(got, frame) })
	if err := peer.Load(file); err != nil {
		t.Fatal(err)
	}
	peer.Frame(7, tokenFrame(1, given))
	if other != nil {
		want = append(want, tokenFrame(2, other), tokenFrame(2, given))
	}
	if want = append(want, tokenFrame(3, given)); !slices.EqualFunc(got, want, slices.Equal) {
		t.Errorf("the answer is %x, want %x", got, want)
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	peer.Keep(stopped, file, func(err error) { t.Error(err) })
}

func TestAPeerOfV031IsShownItsMoveFor90SecondsThroughOurRestarts(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens")
	first, last := tokenOf(1, 1, 0), tokenOf(2, 3, time.Hour+89*time.Second)
	expectAnswer(t, file, first, nil)
	expectAnswer(t, file, tokenOf(2, 2, time.Hour), first)
	expectAnswer(t, file, last, first)
	expectAnswer(t, file, tokenOf(2, 4, time.Hour+90*time.Second), last)
}

func TestTheTokensThatV031HasStoredStillCount(t *testing.T) {
	file, stored := filepath.Join(t.TempDir(), "tokens"), tokenOf(1, 1, time.Hour)
	if err := os.WriteFile(file, slices.Concat([]byte{0, 0, 0, 7}, stored, make([]byte, 48+8)), 0o600); err != nil {
		t.Fatal(err)
	}
	expectAnswer(t, file, tokenOf(1, 2, 2*time.Hour), stored)
}
