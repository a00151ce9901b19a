package devnet

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestADepotHandsOutPartsAndTakesInRecords(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	hub, hosts := t.TempDir(), []Placement{{"alpha", Range{1, 2}}, {"beta", Range{3, 4}}, {"gamma", Range{5, 7}}}
	p := plan("{validators: 20, operators: 7, events: [{at: 0, who: {ids: [1, 7]}, do: lie, how: silent}]}")
	must(t, Prepare(t.Context(), Job{Plan: p, Dir: hub, Out: io.Discard}, "hub:1", hosts, 1))
	listener, closed := ok(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	go func() { closed <- Depot(t.Context(), hub, listener, io.Discard) }()

	for i, want := range [][]uint32{{1, 2, 7}, {3, 4}, {1, 5, 6, 7}} {
		cfg := HostConfig{Dir: filepath.Join(t.TempDir(), "run"), Operators: hosts[i].Operators, Record: t.TempDir(), Depot: listener.Addr().String(), Out: io.Discard}
		if told := ok(cfg.AskRange(t.Context(), hosts[i].Host)); told != cfg.Operators {
			t.Errorf("%s is told to run %v", hosts[i].Host, told)
		}
		must(t, cfg.fetch(t.Context()))
		var got []uint32
		for id := range everyone(p).each {
			if _, err := readVault(record.OperatorDir(cfg.Dir, id)); err == nil {
				got = append(got, id)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the host of %v got the keys of %v, not %v", cfg.Operators, got, want)
		}
		if cfg.handIn(t.Context(), &setup{}) == nil {
			t.Error("the depot took the record of another run")
		}
		must(t, os.WriteFile(filepath.Join(cfg.Record, "note"), []byte(hosts[i].Host), 0o600), cfg.handIn(t.Context(), ok(loadSetup(cfg.Dir))))
	}
	must(t, <-closed)
	if note := ok(os.ReadFile(filepath.Join(hub, recordsDir, "3-4", "note"))); string(note) != "beta" {
		t.Errorf("beta's record holds %q", note)
	}
}
