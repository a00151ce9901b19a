package devnet

import (
	"io"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestPrepareReplacesOnlyARecordThatIsNotInUse(t *testing.T) {
	job := Job{Plan: plan("{validators: 3, operators: 8, slot_ms: 2000, deadline_ms: 1000}"), Dir: t.TempDir(), Out: io.Discard}
	hosts := []Placement{{"alpha", Range{1, 5}}, {"beta", Range{6, 8}}}
	prepare := func() error { return Prepare(t.Context(), job, "gamma:5052", hosts, 9000) }
	stray := filepath.Join(job.Dir, "thesis.txt")
	must(t, os.WriteFile(stray, nil, 0o644))
	if prepare() == nil {
		t.Fatal("wrote into somebody's folder")
	}
	must(t, os.Remove(stray), prepare(), os.WriteFile(stray, nil, 0o644))
	lock := ok(lockOutput(job.Dir))
	if prepare() == nil {
		t.Error("wrote over a run under way")
	}
	must(t, lock.Close(), prepare())
	if _, err := os.Stat(stray); err == nil {
		t.Error("kept part of the earlier record")
	}
	got := ok(operator.LoadConfig(filepath.Join(record.OperatorDir(job.Dir, 7), operator.ConfigFile)))
	want := operator.Config{PasswordFile: passwordFile, Listen: ":9007", Beacon: operator.URLs{"http://gamma:5052/operators/7"}, StatusListen: anyLoopbackPort,
		Deadline: time.Second, AttestationWait: 500 * time.Millisecond, MaxClockSkew: 250 * time.Millisecond}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestEveryOperatorMustBeOnOneHost(t *testing.T) {
	p := plan("{validators: 3, operators: 8}")
	for _, ranges := range [][]Range{{{1, 7}}, {{1, 5}, {5, 8}}, {{1, 9}}, {{0, 8}}} {
		if coverOnce(p, ranges) == nil {
			t.Errorf("accepted %v", ranges)
		}
	}
}

func TestChainStartsOnlyWhenAllOfItsOwnHostsAreReady(t *testing.T) {
	s := &setup{Plan: plan("{validators: 3, operators: 8}")}
	roll := newRollCall(s)
	must(t, roll.hear(hostIdentity{Operators: Range{1, 4}}), roll.hear(hostIdentity{Operators: Range{1, 4}}))
	if roll.hear(hostIdentity{Run: [32]byte{1}, Operators: Range{5, 8}}) == nil {
		t.Error("heard a host of another run")
	}
	select {
	case <-roll.complete:
		t.Error("complete with half of the operators")
	default:
	}
	must(t, roll.hear(hostIdentity{Operators: Range{5, 8}}), roll.hear(hostIdentity{Operators: Range{5, 8}}))
	<-roll.complete
}

func TestOnlyBusyOrPinnedOperatorsGetMoreThreads(t *testing.T) {
	p := plan("{validators: 2000, operators: 100, operator_skew: 1, events: [{at: 0, who: {ids: [90]}, do: pin, cores: 3}]}")
	threads := workloadOf(p).threads(everyone(p), 8)
	if threads[1] < 2 || threads[50] != 1 || threads[90] != 3 {
		t.Errorf("busiest %d, ordinary %d, pinned %d", threads[1], threads[50], threads[90])
	}
}

func TestPinsInTurnShareTheirCores(t *testing.T) {
	p := plan(`{validators: 3, operators: 8, events: [{at: 0, for: 1, every: 1, who: {count: 2}, do: pin, cores: 2}]}`)
	if most := mostCoresPinned(p.Faults); most != 4 {
		t.Errorf("%d cores at once", most)
	}
}

func TestRealProgramRunsWhereNoSeamIsNeeded(t *testing.T) {
	s := setup{NoPartials: true, Plan: plan(`{validators: 3, operators: 8, events: [{at: 1, who: {ids: [1]}, do: kill, disk: empty},
  {at: 1, who: {ids: [2]}, do: kill, disk: power_loss}, {at: 1, who: {ids: [3]}, do: isolate}, {at: 1, who: {ids: [4]}, do: fork}]}`)}
	for id, want := range map[uint32]bool{1: false, 2: true, 3: true, 4: false, 5: false} {
		if s.needsSeams(id) != want {
			t.Errorf("operator %d: needs seams = %v", id, !want)
		}
	}
}

func FuzzParseRange(f *testing.F) {
	for _, seed := range []string{"7", "1-75", "0-3", "5-2", "-", "1-4294967295"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if r, err := ParseRange(text); err == nil && (r.First < 1 || r.size() < 1 || ok(ParseRange(r.String())) != r) {
			t.Errorf("%q gave %v", text, r)
		}
	})
}
