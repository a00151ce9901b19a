package keeper_test

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func TestTheTokensThatV040HasStoredStillCount(t *testing.T) {
	file, stored := filepath.Join(t.TempDir(), "tokens"), tokenOf(1, 1, time.Hour)
	if err := os.WriteFile(file, slices.Concat([]byte{0, 0, 0, 7}, stored, make([]byte, 48+8)), 0o600); err != nil {
		t.Fatal(err)
	}
	expectAnswer(t, file, tokenOf(1, 2, 2*time.Hour), stored)
}

// 27 peers make a file whose length fits both layouts.
func TestEachTokenThatV031HasStoredStillCounts(t *testing.T) {
	for _, peers := range []uint32{1, 3, 27} {
		for _, place := range []uint32{0, peers / 2, peers - 1} {
			file, stored := filepath.Join(t.TempDir(), "tokens"), []byte(nil)
			var of7 []byte
			for i := range peers {
				id, token := 7+i-min(place, 6), tokenOf(100+i, 1, time.Hour)
				if stored = slices.Concat(binary.BigEndian.AppendUint32(stored, id), token, make([]byte, 48)); id == 7 {
					of7 = token
				}
			}
			if err := os.WriteFile(file, stored, 0o600); err != nil {
				t.Fatal(err)
			}
			copied := tokenOf(1, 2, 2*time.Hour)
			expectAnswer(t, file, copied, of7)
			expectAnswer(t, file, copied, of7) // from the file that was converted
			if converted, _ := os.ReadFile(file); len(converted) != 108*int(1+peers) {
				t.Errorf("%d peers take %d bytes", peers, len(converted))
			}
		}
	}
}

func TestTheTokensOfALaterReleaseAreNotMisread(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens")
	if err := os.WriteFile(file, append([]byte("\x00\x00\x00\x00splitkey tokens\x03"), make([]byte, 200)...), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := keeper.NewTokens(nil).Load(file); err == nil || !strings.Contains(err.Error(), "version 3") {
		t.Errorf("got %v", err)
	}
}
