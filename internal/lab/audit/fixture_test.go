package audit

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The test chain. Measured slot 0 is the first of epoch 10.
const (
	firstSlot     = 40
	slotsPerEpoch = 4
	slotMS        = 10_000
	deadlineMS    = 4000
	blockMS       = 100
	operators     = 13
	maxRTTMS      = 200
	genesisMS     = 1_700_000_000_000
)

// at returns the moment some milliseconds into a measured slot.
func at(slot int, ms int64) int64 { return genesisMS + int64(firstSlot+slot)*slotMS + ms }

func clock(slots int) record.Cluster {
	return record.Cluster{
		GenesisMS: genesisMS, FirstSlot: firstSlot, Slots: slots, SlotMS: slotMS, SlotsPerEpoch: slotsPerEpoch,
		DeadlineMS: deadlineMS, MaxRTTMS: maxRTTMS, ForkVersion: duty.Version{6}, GenesisValidatorsRoot: duty.Root{7},
	}
}

// vote returns the canonical attestation of a measured slot.
func vote(slot int) duty.Attestation {
	epoch := duty.Epoch((firstSlot + slot) / slotsPerEpoch)
	return duty.Attestation{
		Slot: duty.Slot(firstSlot + slot), Head: duty.Root{1, byte(slot)},
		Source: duty.Checkpoint{Epoch: epoch - 1},
		Target: duty.Checkpoint{Epoch: epoch, Root: duty.Root{1, byte(slot - slot%slotsPerEpoch)}},
	}
}

func otherVote(slot int) duty.Attestation {
	other := vote(slot)
	other.Head = duty.Root{2}
	return other
}

// block returns one of validator 0's blocks for a measured slot.
func block(slot int, body byte) duty.Header {
	return duty.Header{Slot: duty.Slot(firstSlot + slot), BodyRoot: duty.Root{body}}
}

func finalisingSlots(n int) (slots []record.Slot) {
	for s := range n {
		v := vote(s)
		slots = append(slots, record.Slot{
			Slot: v.Slot, BlockAtMS: at(s, blockMS), Head: &v.Head, Block: &v.Head, CameMS: new(at(s, blockMS)),
			Parent: vote(s - 1).Head, Target: v.Target.Root, SourceEpoch: v.Source.Epoch,
		})
	}
	return slots
}

// importsOf has the nodes of operators 1 to 13 import each block as soon as their faults let them.
func importsOf(slots []record.Slot, faults scenario.Faults) (imports []record.Import) {
	for id := uint32(1); id <= operators; id++ {
		later := at(len(slots), 0)
		for _, s := range slices.Backward(slots) {
			if s.Block == nil {
				continue
			}
			ready := *s.CameMS
			for _, f := range faults.Of(id).At(*s.CameMS) {
				ready += f.LagMS
				if f.Do == scenario.Syncing {
					ready = max(ready, f.ToMS)
				}
			}
			overtaken := ready > later
			later = min(later, ready)
			if later < at(len(slots), 0) && (!overtaken || !s.Orphaned()) {
				imports = append(imports, record.Import{Slot: s.Slot, Operator: id, AtMS: later})
			}
		}
	}
	return imports
}

// fixture is a record with real keys, for a test to spoil.
type fixture struct {
	t           *testing.T
	scenario    *scenario.Scenario
	cluster     record.Cluster
	keys        [][]*tbls.SecretKey // by validator: the whole key, then the share of operator 1, 2, ...
	run         record.Run
	slots       []record.Slot
	imports     []record.Import // if nil, those that the slots and the faults give
	duties      []record.Duty
	submissions []record.Submission
	partials    []record.Partial // all received by the one operator below
	faults      scenario.Faults
	stores      []record.Store
	successors  []record.Successor
	policies    []record.Policy
	extraFiles
	gloasFiles
}

const receiver = 9

// newFixture returns a flawless run in which operators 1 to n run every validator. Validator v attests in
// the slots v mod 4, and validator 0 proposes in every slot. All sign 200 ms into the slot and land at 300 ms.
func newFixture(t *testing.T, validators, n, slots int) *fixture {
	f := &fixture{t: t, scenario: scenario.Default(), cluster: clock(slots), slots: finalisingSlots(slots)}
	f.scenario.Validators, f.scenario.Slots = validators, slots
	f.scenario.Operators = operators
	f.scenario.SlotMS = slotMS
	f.scenario.SlotsPerEpoch = slotsPerEpoch
	f.scenario.BlockMS = [2]int64{blockMS, blockMS}
	f.scenario.BlockKB = 0
	f.scenario.Network.RTTMS = [][]float64{{maxRTTMS}}
	for v := range validators {
		f.keys = append(f.keys, nil)
		f.cluster.Validators = append(f.cluster.Validators, record.Validator{})
		f.deal(v, n, n-n/3)
	}
	for s := range slots {
		f.perform(0, block(s, 1))
		for v := s % slotsPerEpoch; v < validators; v += slotsPerEpoch {
			f.perform(v, vote(s))
		}
	}
	return f
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) deal(v, n, threshold int) {
	key, err := tbls.GenerateKey(rand.Reader)
	f.must(err)
	shares, err := tbls.Split(key, n, threshold, rand.Reader)
	f.must(err)
	public := record.Validator{Index: duty.ValidatorIndex(v), PublicKey: key.PublicKey()}
	for k, share := range shares {
		public.Operators, public.Shares = append(public.Operators, uint32(k+1)), append(public.Shares, share.PublicKey())
	}
	f.keys[v], f.cluster.Validators[v] = append([]*tbls.SecretKey{key}, shares...), public
}

func kindOf(m duty.Message) record.Kind {
	kind, _ := record.KindOf(m.Kind())
	return kind
}

func measuredSlot(m duty.Message) int { return int(ethspec.SlotOf(m)) - firstSlot }

func (f *fixture) owe(v int, m duty.Message) {
	f.duties = append(f.duties, record.Duty{Kind: kindOf(m), Validator: duty.ValidatorIndex(v), Slot: ethspec.SlotOf(m)})
}

func (f *fixture) perform(v int, m duty.Message) {
	f.owe(v, m)
	f.land(v, m, 300)
}

// land has every member release a partial, and the chain receive the signature ms into the slot.
func (f *fixture) land(v int, m duty.Message, ms int64) {
	f.release(v, m, 200, f.cluster.Validators[v].Operators...)
	f.submit(v, m, ms)
}

func (f *fixture) sign(v int, operator uint32, m duty.Message) record.Hex {
	root := f.cluster.Chain().SigningRoot(m)
	signature := f.keys[v][operator].Sign(tbls.Hash(root[:]))
	return signature[:]
}

func (f *fixture) submit(v int, m duty.Message, ms int64) *record.Submission {
	f.submissions = append(f.submissions, record.Submission{
		AtMS: at(measuredSlot(m), ms), Kind: kindOf(m), Validator: duty.ValidatorIndex(v),
		Message: m, Signature: f.sign(v, theChain, m), Verdict: "accepted",
	})
	return &f.submissions[len(f.submissions)-1]
}

// release returns the last of the partials that it adds.
func (f *fixture) release(v int, m duty.Message, ms int64, operators ...uint32) *record.Partial {
	for _, from := range operators {
		f.partials = append(f.partials, record.Partial{
			AtMS: at(measuredSlot(m), ms), From: from, Kind: kindOf(m), Validator: duty.ValidatorIndex(v),
			Message: m, Signature: f.sign(v, from, m),
		})
	}
	return &f.partials[len(f.partials)-1]
}

// miss takes back a validator's signature on a message, and the partials behind it.
func (f *fixture) miss(v int, m duty.Message) {
	index := duty.ValidatorIndex(v)
	f.submissions = slices.DeleteFunc(f.submissions, func(s record.Submission) bool { return s.Validator == index && s.Message == m })
	f.partials = slices.DeleteFunc(f.partials, func(p record.Partial) bool { return p.Validator == index && p.Message == m })
}

// fault adds a fault that needs no event in the scenario.
func (f *fixture) fault(operator uint32, do scenario.Action, fromMS, toMS int64) *scenario.Fault {
	f.faults = append(f.faults, scenario.Fault{Operator: operator, Do: do, FromMS: fromMS, ToMS: toMS, Unplanned: true})
	return &f.faults[len(f.faults)-1]
}

// lie makes operators Byzantine, but only after the last deadline.
func (f *fixture) lie(operators ...uint32) {
	for _, id := range operators {
		f.fault(id, scenario.Lie, at(f.cluster.Slots, -1), at(f.cluster.Slots, 0))
	}
}

func (f *fixture) write() (dir string) {
	dir = f.t.TempDir()
	text, err := f.scenario.Marshal()
	f.must(err)
	imports := f.imports
	if imports == nil {
		imports = importsOf(f.slots, f.faults)
	}
	f.must(record.Imports.Save(dir, imports))
	partials, err := record.CreatePartials(dir, receiver)
	f.must(err)
	f.must(errors.Join(
		os.WriteFile(filepath.Join(dir, record.ScenarioFile), text, 0o644),
		record.ClusterFile.Save(dir, f.cluster), record.RunFile.Save(dir, f.run),
		record.Slots.Save(dir, f.slots), record.Duties.Save(dir, f.duties),
		record.Submissions.Save(dir, f.submissions), record.Faults.Save(dir, f.faults), record.Stores.Save(dir, f.stores),
		partials.Append(f.partials...), partials.Close(), f.extraFiles.write(dir), record.Successors.Save(dir, f.successors),
		f.writeGloas(dir),
		record.Policies.Save(dir, f.policies),
	))
	return dir
}

// expect judges the record, and fails unless it breaks exactly these rules.
func (f *fixture) expect(want ...Rule) *Result {
	f.t.Helper()
	result, err := Judge(f.write())
	f.must(err)
	var got []Rule
	for _, finding := range result.Findings {
		got = append(got, finding.Rule)
	}
	if got = slices.Compact(got); !slices.Equal(got, want) || result.Held() != (len(want) == 0) {
		f.t.Fatalf("broke %v, want %v\n%s", got, want, result.Summary())
	}
	return result
}

// planted is one way to spoil a record, or nearly to, and the rules that it then breaks.
type planted struct {
	name  string
	plant func(*fixture)
	want  []Rule
}

// tryEach plants each case in a run of two epochs, with four validators on one committee of n.
func tryEach(t *testing.T, n int, cases []planted) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 4, n, 8)
			c.plant(f)
			f.expect(c.want...)
		})
	}
}
