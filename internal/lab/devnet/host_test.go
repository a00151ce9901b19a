package devnet

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func plan(text string) *scenario.Plan { return ok(ok(scenario.Parse([]byte(text))).Plan()) }

// standIn is an operator that only waits.
const standIn = "#!/bin/sh\nexec sleep 600\n"

// rig is a host whose journal already knows slot 0, so that it needs no chain.
type rig struct {
	HostConfig
	setup  *setup
	zeroMS int64
}

func newRig(t *testing.T, program, events string) *rig {
	root := t.TempDir()
	r := &rig{HostConfig: HostConfig{
		Dir: filepath.Join(root, "prepared"), Data: filepath.Join(root, "data"), Record: filepath.Join(root, "record"),
		Operators: Range{1, 4}, Programs: Programs{Splitkey: filepath.Join(root, "splitkey")}, Out: io.Discard,
	}}
	p := plan("{validators: 2, operators: 4, committee_sizes: {4: 1}, slots: 6, slot_ms: 250, deadline_ms: 200, events: [" + events + "]}")
	must(t, os.WriteFile(r.Programs.Splitkey, []byte(program), 0o755), os.MkdirAll(filepath.Join(r.Record, hostDir), 0o755),
		Prepare(t.Context(), Job{Plan: p, Dir: r.Dir, NoPartials: true, Out: io.Discard}, "127.0.0.1:1", []Placement{{"127.0.0.1", r.Operators}}, 1))
	r.setup = ok(loadSetup(r.Dir))
	must(t, install(t.Context(), r.HostConfig, r.setup))
	return r
}

// run plays the host with slot 0 at this distance, and returns the gathered faults, timed from slot 0.
func (r *rig) run(t *testing.T, untilZero time.Duration, earlier ...entry) scenario.Faults {
	r.zeroMS = time.Now().Add(untilZero).UnixMilli()
	must(t, journalFile.Save(r.Record, append([]entry{{ZeroMS: r.zeroMS}}, earlier...)), Host(t.Context(), r.HostConfig))
	for _, name := range chainFiles {
		must(t, os.WriteFile(filepath.Join(r.Dir, name), nil, 0o644))
	}
	must(t, chainFile.Save(r.Dir, chainResult{Run: r.setup.ID, ZeroMS: r.zeroMS}), Gather(r.Dir, []string{r.Dir, r.Record}, ""))
	happened := ok(record.Faults.Load(r.Dir))
	for i := range happened {
		happened[i].FromMS -= r.zeroMS
		happened[i].ToMS -= r.zeroMS
	}
	return happened
}

func (r *rig) starts(operator uint32) (n int) {
	for _, e := range ok(journalFile.Load(r.Record)) {
		if e.Started != nil && e.Started.Operator == operator {
			n++
		}
	}
	return n
}

func (r *rig) data(id uint32) string {
	return filepath.Join(record.OperatorDir(r.Data, id), operator.DataDir)
}

func TestOverlappingFaultsAreRecordedAsTheyHappened(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	r := newRig(t, standIn, `
		{at: 1, for: 1, who: {ids: [1]}, do: kill}, {at: 2, for: 1, who: {ids: [1]}, do: kill, disk: empty},
		{at: 0, for: 4, who: {ids: [1]}, do: pause}, {at: 2, who: {ids: [2]}, do: kill},
		{at: 1, for: 1, who: {ids: [3]}, do: twin}, {at: 1, who: {ids: [4]}, do: pause}, {at: 1, for: 2, do: no_finality}`)
	must(t, faults.Folder{"other": {1}}.Write(r.data(1)))
	happened := r.run(t, 200*time.Millisecond)
	if len(happened) != len(r.setup.Plan.Faults) {
		t.Fatalf("recorded %+v", happened)
	}
	for _, want := range r.setup.Plan.Faults {
		if !slices.ContainsFunc(happened.Of(want.Operator).Doing(want.Do), func(f scenario.Fault) bool {
			return f.Details == want.Details && f.FromMS >= want.FromMS && f.ToMS >= want.ToMS
		}) {
			t.Errorf("%+v is not in %+v", want, happened)
		}
	}
	if kills := happened.Of(1).Doing(scenario.Kill); kills[0].ToMS != kills[1].ToMS || r.starts(1) > 2 || r.starts(2) > 1 {
		t.Errorf("an operator ran during a kill: %+v", happened)
	}
	if left := ok(faults.ReadFolder(r.data(1))); len(left) != 0 {
		t.Errorf("an empty disk holds %q", left)
	}
	if looks, run := ok(record.Stores.Load(r.Dir)), ok(record.RunFile.Load(r.Dir)); len(looks) != 2 || len(run.Crashes) != 0 {
		t.Errorf("looks: %+v; crashes: %v", looks, run.Crashes)
	}
	if pids := ok(filepath.Glob(filepath.Join(r.Data, "operators", "*", pidFile))); len(pids) != 0 {
		t.Errorf("left behind: %v", pids)
	}
}

func TestStaleDiskIsFromBeforeTheRun(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	r := newRig(t, "#!/bin/sh\necho new > \"$3/data/file\"\nexec sleep 600\n", "{at: 4, who: {ids: [1]}, do: kill, disk: stale, stale_slots: 50}")
	for id := range r.Operators.each {
		must(t, faults.Folder{"file": []byte("old")}.Write(r.data(id)))
	}
	r.run(t, 0)
	if left := ok(faults.ReadFolder(r.data(1))); string(left["file"]) != "old" {
		t.Errorf("the disk holds %q", left)
	}
}

func TestHostCarriesOnAfterAPowerCut(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	r := newRig(t, standIn, "{at: 0, who: {ids: [1]}, do: kill, disk: empty}")
	lastBeat := time.Now().UnixMilli() - 100
	must(t, faults.Folder{"kept": {1}}.Write(r.data(1)),
		os.WriteFile(filepath.Join(r.Record, heartbeatFile), strconv.AppendInt(nil, lastBeat, 10), 0o644))
	begun := r.setup.Plan.Faults[0]
	begun.FromMS, begun.ToMS = lastBeat-100, 0
	happened := r.run(t, -200*time.Millisecond, entry{Began: &faultBegan{0, begun}})
	cuts := happened.Where(func(f scenario.Fault) bool { return f.Disk == scenario.DiskPowerLoss && f.FromMS == lastBeat-r.zeroMS })
	if len(cuts) != 4 || len(happened) != 5 || len(ok(record.Stores.Load(r.Dir))) != 4 {
		t.Errorf("recorded %+v", happened)
	}
	if r.starts(1) != 0 || len(ok(faults.ReadFolder(r.data(1)))) != 1 {
		t.Error("the kill that was under way was forgotten, or done twice")
	}
	journal := ok(journalFile.Load(r.Record))
	if must(t, Host(t.Context(), r.HostConfig)); len(ok(journalFile.Load(r.Record))) != len(journal) {
		t.Error("a host that had finished ran again")
	}
}

func TestOperatorThatStopsByItselfIsACrash(t *testing.T) {
	tier.RealTime(t)
	t.Parallel()
	r := newRig(t, "#!/bin/sh\nexit 0\n", "")
	r.run(t, time.Second)
	if crashes := ok(record.RunFile.Load(r.Dir)).Crashes; len(crashes) != 4 {
		t.Errorf("crashes: %q", crashes)
	}
}

func TestCrashBeforeSlotZeroEndsTheRun(t *testing.T) {
	t.Parallel()
	r := newRig(t, "#!/bin/sh\nexit 1\n", "")
	r.Timeout = time.Minute
	if err := Host(t.Context(), r.HostConfig); err == nil || !strings.Contains(err.Error(), "before slot 0") {
		t.Errorf("got %v", err)
	}
}

func FuzzJournal(f *testing.F) {
	f.Add([]byte(`{"began":{"planned":0,"fault":{"operator":1,"do":"kill"}}}` + "\n" + `{"started":{"operator":1,"at_ms":5}}` + "\n"))
	f.Add([]byte(`{"ended":{"planned":3}}` + "\n" + `{"store":{"at`))
	f.Fuzz(func(t *testing.T, text []byte) {
		dir := t.TempDir()
		path := filepath.Join(dir, string(journalFile))
		must(t, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, text, 0o644))
		_, _ = readHistory(dir)
		if left, whole := string(ok(os.ReadFile(path))), string(text[:strings.LastIndexByte(string(text), '\n')+1]); left != whole {
			t.Errorf("left %q of %q", left, text)
		}
	})
}
