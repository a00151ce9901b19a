package virtual_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

var (
	everyOldDisk  = flag.Bool("every-old-disk", false, "run every small scenario with a lost disk or bait in each form")
	largeOldDisks = flag.Bool("large-old-disks", false, "run the larger ones, up to 4,000 validators")
)

func TestWhichStartsAreProven(t *testing.T) {
	t.Parallel()
	const kill = "{at: 6.5, for: 2, who: {ids: [1]}, do: kill"
	const pause = "{at: 6.5, for: 2, who: {ids: [1]}, do: pause"
	const soonBack = "{at: 6.5, for: 1, who: {ids: [1]}, do: "
	const spell = "{at: 0, do: no_finality}, "
	spared := virtual.Options{SpareKeepers: true, TPMs: true}
	for name, c := range map[string]struct {
		events  string
		options virtual.Options
		script  func(*virtual.Network, *virtual.Operator)
		want    string
	}{
		"the worker is killed":       {events: soonBack + "kill, only: worker}", want: recovery.ByKeeper},
		"the worker is paused":       {events: soonBack + "pause, only: worker}", want: recovery.ByKeeper},
		"it misses an epoch's start": {events: kill + ", only: worker}"},
		"it sleeps through one":      {events: pause + ", only: worker}"},
		"both are killed":            {events: soonBack + "kill}"},
		"both are paused":            {events: soonBack + "pause}"},
		"a lone keeper is paused":    {events: soonBack + "kill, only: worker}, {at: 7, for: 0.1, who: {ids: [1]}, do: pause}"},
		"a lone keeper is killed":    {events: soonBack + "kill, only: worker}, {at: 7, for: 0.1, who: {ids: [1]}, do: kill}"},
		"the clock takes a step":     {events: "{at: 6.5, for: 1, who: {ids: [1]}, do: clock, offset_ms: 3000}"},
		"the disk is old":            {events: spell + soonBack + "kill, disk: stale, stale_slots: 3}", options: spared},
		"the disk is empty":          {events: spell + soonBack + "kill, disk: empty}", options: spared},
		"a TPM, and a stop":          {events: kill + ", graceful: true}", options: virtual.Options{TPMs: true}, want: recovery.ByTPM},
		"a TPM, and no finality":     {events: spell + kill + ", disk: power_loss}", options: virtual.Options{TPMs: true}, want: recovery.ByTPM},
		"a TPM, finality, and a cut": {events: kill + ", disk: power_loss}", options: virtual.Options{TPMs: true}},
		"the worker dies under a veto": {script: func(n *virtual.Network, o *virtual.Operator) {
			n.RunTo(6.5)
			o.Nodes[0].SetClock(-time.Minute)
			n.RunTo(7.5)
			o.KillWorker()
			o.Nodes[0].SetClock(0)
			o.Start()
		}},
		"a node's clock jumps": {script: func(n *virtual.Network, o *virtual.Operator) {
			n.RunTo(6.5)
			o.Nodes[0].SetClock(time.Minute) // as it would for a resumed snapshot
			n.RunTo(8.5)
			o.Nodes[0].SetClock(0)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.options.Scenario = "{validators: 4, slots: 12, slots_per_epoch: 4, events: [" + c.events + "]}"
			virtual.Run(t, c.options, func(n *virtual.Network) {
				if c.script != nil {
					c.script(n, n.Operator(1))
				}
				n.RunTo(11.5)
				if s := n.Operator(1).Status(); s.StartSlot < n.Slot(6) || s.ProvenBy != c.want {
					n.T.Errorf("the start of slot %d is proven by %q, want %q", s.StartSlot, s.ProvenBy, c.want)
				}
			})
		})
	}
}

// These lose an epoch or more when their kills and pauses hit a whole machine that has no TPM.
func TestProvenStartsLoseOnlyTheTimeAway(t *testing.T) {
	t.Parallel()
	for file, byTPMToo := range map[string]bool{
		"brief/all-restart-at-the-edge": false, "brief/dead-member-and-restart-at-the-edge": false,
		"costs/restart-as-finality-stops": false, "costs/away-two-slots": true,
		"brief/dead-member-returns-without-finality": true, "brief/pause-without-finality": true,
		"brief/silent-member-and-restart-without-finality": true,
	} {
		for form, options := range map[string]virtual.Options{"keeper": {SpareKeepers: true}, "tpm": {TPMs: true}} {
			if options.TPMs && !byTPMToo {
				continue
			}
			t.Run(path.Base(file)+"/"+form, func(t *testing.T) {
				t.Parallel()
				if _, copyCanOwn := absencesOverTheEdge[file]; copyCanOwn && !options.TPMs {
					known.Bug(t, "M14", `only \d+ of \d+ possible duties landed`)
				}
				options.File = repository + "scenarios/" + file + ".yaml"
				expectEveryPossibleDuty(t, options)
			})
		}
	}
}

func expectEveryPossibleDuty(t *testing.T, options virtual.Options) {
	if report := virtual.Run(t, options, nil).Report; report.LandedPossible != report.Possible {
		t.Errorf("only %d of %d possible duties landed", report.LandedPossible, report.Possible)
	}
}

// absencesOverTheEdge has the scenarios whose workers are away for over two seconds from before an epoch, with that event's times.
// The other times are on the safe side of each bound: just under two seconds, and as long from just after the epoch's start.
var absencesOverTheEdge = map[string]struct{ times, brief, later string }{
	"costs/away-two-slots":         {"at: 15.7, for: 1.3", "at: 15.7, for: 0.63", "at: 16.01, for: 1.3"},
	"brief/pause-without-finality": {"at: 15.5, for: 1,", "at: 15.5, for: 0.63,", "at: 16.01, for: 1,"},
}

func TestAbsencesThatNoCopyCanUseLoseOnlyTheTimeAway(t *testing.T) {
	t.Parallel()
	for file, c := range absencesOverTheEdge {
		for name, times := range map[string]string{"brief": c.brief, "later": c.later} {
			t.Run(path.Base(file)+"/"+name, func(t *testing.T) {
				t.Parallel()
				before, after, found := strings.Cut(string(must(os.ReadFile(repository+"scenarios/"+file+".yaml"))), c.times)
				if !found {
					t.Fatalf("the scenario has no event with %q", c.times)
				}
				moved := filepath.Join(t.TempDir(), "moved.yaml")
				must(0, os.WriteFile(moved, []byte(before+times+after), 0o600))
				expectEveryPossibleDuty(t, virtual.Options{File: moved, SpareKeepers: true})
			})
		}
	}
}

// Here keepers also live through the kills that change a disk, so that nothing but the stamp shows it to be old.
func TestSeedsThatLoseDisksAreSafeWithAndWithoutStamps(t *testing.T) {
	tier.Also(t, "old-disks", "-every-old-disk")
	tier.Also(t, "large-old-disks", "-large-old-disks")
	t.Parallel()
	paths := must(filepath.Glob(repository + "scenarios/old-disk-and-*.yaml"))
	if *everyOldDisk || *largeOldDisks {
		paths = slices.Concat(must(filepath.Glob(repository+"scenarios/*.yaml")), must(filepath.Glob(repository+"scenarios/*/*.yaml")))
	}
	tempts := func(f scenario.Fault) bool { return f.LosesDisk() || f.Do == scenario.Bait }
	needsProcesses := func(f scenario.Fault) bool { return f.Do == scenario.Pin || f.How == "flood" || f.Move }
	for _, file := range paths {
		s := must(scenario.Load(file))
		isLarge := s.Validators > 400 || s.Slots > 200
		if isLarge != *largeOldDisks || s.Validators > 4000 || s.Joiners > 0 || s.RealPackets() {
			continue
		}
		if faults := must(s.Plan()).Faults; !slices.ContainsFunc(faults, tempts) || slices.ContainsFunc(faults, needsProcesses) {
			continue
		}
		if s.IzarCapEther > 0 && isLarge {
			continue
		} else if s.IzarCapEther > 0 {
			file = withDealtIzarKeys(t, file)
		}
		for form, options := range map[string]virtual.Options{
			"neither": {NoKeepers: true}, "keeper": {SpareKeepers: true},
			"tpm": {NoKeepers: true, TPMs: true}, "both": {SpareKeepers: true, TPMs: true},
		} {
			t.Run(strings.TrimSuffix(path.Base(file), ".yaml")+"/"+form, func(t *testing.T) {
				t.Parallel()
				options.File = file
				virtual.Run(t, options, nil)
			})
		}
	}
}

// withDealtIzarKeys returns a copy of a scenario in which a dealer gives each validator a leanXMSS key.
// Only `devnet run` takes a pool through its ceremonies and consolidations, and the fork exits a validator with no key.
func withDealtIzarKeys(t *testing.T, file string) string {
	dealt := filepath.Join(t.TempDir(), filepath.Base(file))
	must(0, os.WriteFile(dealt, regexp.MustCompile(`(?m)^izar_cap_eth:.*`).ReplaceAll(must(os.ReadFile(file)), nil), 0o600))
	return dealt
}

func TestThePoolNamesALockOutAndItsCommandEndsIt(t *testing.T) {
	t.Parallel()
	const restart = "{at: %v, for: 1, who: {ids: [1, 2, 3]}, do: kill}"
	events := fmt.Sprintf(restart+", {at: 20, do: no_finality}, "+restart, 7.5, 31.5)
	options := virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 64, tpm_share: 0.25, events: [" + events + "]}"}
	virtual.Run(t, options, func(n *virtual.Network) {
		expect := func(cause watch.Cause, want bool) watch.Finding {
			f, _ := poolsFinding(n, cause)
			if (f.Stopped > 0) != want {
				n.T.Errorf("in slot %v, %s is %+v", n.Now(), cause, f)
			}
			return f
		}
		n.RunTo(13.5)
		expect("fenced", true)
		expect("locked_out", false) // finality ends this one
		n.RunTo(36.5)
		if f := expect("locked_out", true); !strings.HasPrefix(f.Fix, "Run `splitkey pool vouch`") {
			n.T.Errorf("the fix is %q", f.Fix)
		}
		pool, node := n.Pool.Onlooker()
		defer func() { _ = pool.Close() }()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return nil, watch.AwaitVouch(ctx, p, node, time.Second)
		})
		vouchForAll(n)
		n.RunTo(50.5)
		expect("locked_out", false)
		n.ExpectAllLanded(43, 64)

		for _, o := range must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second)).Operators {
			if o.TPM != n.Plan.HasTPM(uint32(o.ID)) {
				n.T.Errorf("the operators %v have a TPM, and the pool sees %+v", n.Plan.TPMs, o)
			}
		}
	})
}

// otherTPM is the TPM of another machine.
type otherTPM struct{}

func (otherTPM) Read() (tpm.Contents, error) { return tpm.Contents{}, tpm.ErrNoCell }
func (otherTPM) Put(int, []byte) error       { return tpm.ErrNoCell }

func moveAwayFromTheTPM(n *virtual.Network, o *virtual.Operator) {
	o.Seams = func(s *operator.Seams) { s.TPM = func(*sharedb.Contents) keeper.TPM { return otherTPM{} } }
	n.RunTo(0.8)
	o.Restart(time.Second)
}

func TestAnOperatorAwayFromItsTPMAdoptsPlansAndWritesNone(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{slots: 16, slots_per_epoch: 4, proposal_share: 0}", TPMs: true, Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		moveAwayFromTheTPM(n, n.Operator(1))
		n.RunTo(8.9)
		n.Operator(2).Kill()
		n.ExpectAllLanded(9, 12)
		n.RunTo(14.5)
		if s := n.Operator(1).Status(); s.Fenced != 8 {
			n.T.Errorf("with nobody to adopt from, %d of 8 validators are fenced", s.Fenced)
		}
	})
}

// withNoBlocks has a node name no head that could show its clock to be behind.
func withNoBlocks(next http.Handler) http.Handler {
	refuse := func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }
	for _, path := range []string{"/events", "/headers", "/validator/"} {
		next = virtual.On(path, refuse)(next)
	}
	return next
}

// A machine boots from an old image with that image's time, which its own beacon node shares.
// A person stops the operator, puts the clock right, and starts it again.
func TestAStopUnderAWrongClockProvesNoOldDisk(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{validators: 4, slots: 24, slots_per_epoch: 4}", TPMs: true, Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		setClocks := func(offset time.Duration) {
			o.SetClock(offset)
			o.Nodes[0].SetClock(offset)
		}
		n.RunTo(4.5)
		image, taken := o.BackUp(), time.Now()
		n.RunTo(16.5)
		o.Kill()
		o.RestoreAll(image)
		setClocks(-time.Since(taken))
		catchUp := o.Nodes[0].Use(withNoBlocks)
		o.Start()
		n.RunTo(17.5)
		if s := o.Status(); !s.Placed || s.StartSlot > n.Slot(7) {
			n.T.Fatalf("the wrong clocks have not placed the start: %+v", s)
		}
		o.Stop()
		setClocks(0)
		catchUp()
		o.Start()
		n.RunTo(23)
		if s := o.Status(); !s.Placed || s.ProvenBy != "" {
			n.T.Errorf("a disk that lacks three epochs' plans: placed %v, and proven by %q", s.Placed, s.ProvenBy)
		}
	})
}

// The twin has written plans that the keeper knows nothing of, so a restart must end the doubt as any other start does.
func TestAKeeperProvesNoStartAfterATwinHasRun(t *testing.T) {
	t.Parallel()
	const twin = "{validators: 4, slots: 12, slots_per_epoch: 4, events: [{at: 2, for: 5, who: {ids: [1]}, do: twin}]}"
	virtual.Run(t, virtual.Options{Scenario: twin}, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(9.5)
		o.KillWorker()
		o.Start()
		n.RunTo(11.5)
		if s := o.Status(); !s.Placed || s.ProvenBy != "" {
			n.T.Errorf("placed %v, and proven by %q", s.Placed, s.ProvenBy)
		}
	})
}

// A person runs the operator elsewhere while its worker hangs, and stops it there. No peer ever sees both processes.
func TestAKeeperProvesNoStartAfterALongHang(t *testing.T) {
	t.Parallel()
	const scenario = `
validators: 4
slots: 20
slots_per_epoch: 4
events:
  - {at: 2.5, for: 12, who: {ids: [1]}, do: pause, only: worker}
  - {at: 7, for: 3, who: {ids: [1]}, do: twin}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(16.5)
		if s := o.Status(); s.StartSlot < n.Slot(14) || s.ProvenBy != "" {
			n.T.Errorf("the start of slot %d is proven by %q", s.StartSlot, s.ProvenBy)
		}
		o.KillWorker()
		o.Start()
		n.RunTo(18.5)
		if s := o.Status(); s.ProvenBy != recovery.ByKeeper {
			n.T.Errorf("the next start is proven by %q", s.ProvenBy)
		}
	})
}

// A process waits for its beacon node from slot 22 to slot 40. Meanwhile a twin plans and signs in the next epoch.
// If the process kept slot 22 as its start, it would own that epoch too, and could write a second plan for it.
func TestATwinDuringTheStartUpCountsAsAStart(t *testing.T) {
	t.Parallel()
	const twinsLastSlot = 35
	options := virtual.Options{Scenario: "{slots: 42, events: [{at: 20, for: 15.5, who: {ids: [1]}, do: twin}]}"}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(22)
		slowNode := o.AddNode()
		slowNode.Stop()
		o.Configure(func(c *operator.Config) { c.Beacon = operator.URLs{slowNode.URL} })
		o.Restart(time.Second)

		n.RunTo(40)
		slowNode.Start()
		n.RunTo(41)
		status := o.Status()
		if !status.Placed || status.StartSlot < n.Slot(twinsLastSlot) {
			n.T.Errorf("the start slot is %d (placed: %v), but the twin ran until slot %d",
				status.StartSlot, status.Placed, n.Slot(twinsLastSlot))
		}
	})
}

// One peer may be lying, so its word moves the start and no more. Of two, one is honest.
func TestOnlyMoreThanFTwinReportsSpoilTheProofOfAWaitingWorker(t *testing.T) {
	t.Parallel()
	for want, away := range map[string][]uint32{recovery.ByKeeper: {3, 4}, "": {4}} {
		t.Run(fmt.Sprint(3-len(away), " reports"), func(t *testing.T) {
			t.Parallel()
			const scenario = "{validators: 4, slots: 12, slots_per_epoch: 4, events: [{at: 6.2, for: 1.5, who: {ids: [1]}, do: twin}]}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				o := n.Operator(1)
				n.RunTo(5.5)
				killAll(n, away...)
				o.KillWorker()
				o.Nodes[0].Stop()
				o.Start()
				n.RunTo(7.5)
				if reporters := o.Status().Links.SelfTwinReporters; len(reporters) != 3-len(away) {
					n.T.Fatalf("the peers %v report a twin", reporters)
				}
				n.RunTo(9)
				o.Nodes[0].Start()
				n.RunTo(11.5)
				if s := o.Status(); !s.Placed || s.ProvenBy != want {
					n.T.Errorf("placed %v, and proven by %q, want %q", s.Placed, s.ProvenBy, want)
				}
			})
		})
	}
}
