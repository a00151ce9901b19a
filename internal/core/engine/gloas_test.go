package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// gloasNetwork is a committee with Ethereum's times, whose chain has Gloas from an epoch on.
type gloasNetwork struct {
	*network
	sights    map[cluster.OperatorID]sight // of the slot's payload
	submitted []submission
	queries   []duty.Query
}

type submission struct {
	duty.Signed
	by   cluster.OperatorID
	into time.Duration
}

// sight is what a node has seen of a slot's block when its payload is due.
type sight int

const (
	noBlock sight = iota
	blockOnly
	payloadOnly
	payloadAndBlobs
	sightCount
)

func (s sight) vote(slot duty.Slot) duty.PayloadAttestation {
	return duty.PayloadAttestation{
		Block: blockOf(slot), Slot: slot, PayloadPresent: s >= payloadOnly, BlobsAvailable: s == payloadAndBlobs,
	}
}

func newGloasNetwork(t *testing.T, size int, from duty.Slot, policies ...duty.PolicyChange) *gloasNetwork {
	g := &gloasNetwork{network: newNetwork(t, size), sights: map[cluster.OperatorID]sight{}}
	g.chain = &duty.Chain{
		Genesis: chain.Genesis, SlotLength: chain.SlotLength, SlotsPerEpoch: slotsPerEpoch,
		GenesisValidatorsRoot: chain.GenesisValidatorsRoot,
		Deadline:              8 * time.Second, ProposalDeadline: 4 * time.Second,
	}
	g.chain.SetForks([]duty.Fork{{Name: duty.Fulu}, {Name: duty.Gloas, Epoch: chain.EpochOf(from)}})
	g.attestationWait = 4 * time.Second
	g.policies = policies
	g.intercept = g.serve
	g.now = chain.Start(firstSlot - 3)
	for _, id := range g.committee().Members {
		g.start(id, memdisk.New())
	}
	return g
}

func (g *gloasNetwork) serve(m *member, action engine.Action) (handled bool) {
	switch a := action.(type) {
	case engine.Fetch:
		g.queries = append(g.queries, a.Query)
		answer := engine.Fetched{Query: a.Query}
		switch {
		case a.Query.Kind == duty.KindAttestation:
			return false
		case a.Query.Kind != duty.KindPayloadAttestation:
			answer.Err = errRefused
		case g.sights[m.Self] == noBlock:
			answer.Err = duty.ErrNoBlock
		default:
			answer.Value = g.sights[m.Self].vote(a.Query.Slot)
		}
		g.post(m.Self, answer)
		return true
	case engine.Submit:
		g.submitted = append(g.submitted, submission{a.Signed, m.Self, g.now.Sub(chain.Start(a.Duty.Slot))})
	}
	return false
}

// owe tells every member of one duty, in place of the others of its kind and epoch.
func (g *gloasNetwork) owe(d duty.Duty) {
	for _, id := range g.committee().Members {
		g.post(id, engine.Duties{Kind: d.Kind, Epoch: chain.EpochOf(d.Slot), Duties: []duty.Duty{d}})
	}
}

func (g *gloasNetwork) submissionsOf(k duty.Kind, s duty.Slot) (found []submission) {
	for _, one := range g.submitted {
		if one.Duty.Kind == k && one.Duty.Slot == s {
			found = append(found, one)
		}
	}
	return found
}

// attestPayload runs a slot in which the live members, in their order, have some sights. It checks what lands.
func (g *gloasNetwork) attestPayload(s duty.Slot, sights []sight) {
	g.t.Helper()
	var count [sightCount]int
	live := slices.DeleteFunc(slices.Clone(g.committee().Members), func(id cluster.OperatorID) bool {
		return g.members[id] == nil
	})
	for i, id := range live {
		g.sights[id] = sights[i]
		count[sights[i]]++
	}
	g.owe(duty.Duty{Kind: duty.KindPayloadAttestation, Slot: s})
	g.runTo(s+1, -step)

	f := g.committee().F()
	landed := g.submissionsOf(duty.KindPayloadAttestation, s)
	owed := count[payloadAndBlobs] > f || count[blockOnly]+count[payloadOnly] > f
	if owed && len(landed) == 0 {
		g.t.Errorf("slot %d: nothing landed for the sights %v", s, sights)
	}
	for _, one := range landed {
		vote := one.Message.(duty.PayloadAttestation)
		seen := slices.ContainsFunc(sights, func(seen sight) bool { return seen != noBlock && seen.vote(s) == vote })
		from, until := 9*time.Second, 12*time.Second
		if vote.Full() {
			from = 6 * time.Second
		}
		if count[payloadAndBlobs] > 2*f {
			until = 9 * time.Second
		}
		if !seen || one.into < from || one.into >= until {
			g.t.Errorf("slot %d: %+v landed after %v for the sights %v", s, vote, one.into, sights)
		}
	}
}

func TestAPayloadAttestationLandsOnEverySplitWithOneOfFourDead(t *testing.T) {
	t.Parallel()
	g := newGloasNetwork(t, 4, firstSlot)
	g.kill(2)
	for _, m := range g.members {
		m.lag = 100 * time.Millisecond
	}
	for i := range sightCount * sightCount * sightCount {
		sights := []sight{i % sightCount, i / sightCount % sightCount, i / sightCount / sightCount}
		g.attestPayload(firstSlot+duty.Slot(i), sights)
	}
}

func TestAPayloadAttestationLandsOnSplitsWithTwoOfSevenDead(t *testing.T) {
	t.Parallel()
	g := newGloasNetwork(t, 7, firstSlot)
	g.kill(3)
	g.kill(4)
	for _, m := range g.members {
		m.lag = 100 * time.Millisecond
	}
	random := rand.New(rand.NewPCG(1, 2))
	for s := range duty.Slot(28) {
		sights := make([]sight, 5)
		for i := range sights {
			sights[i] = blockOnly + sight(random.IntN(3))
		}
		g.attestPayload(firstSlot+s, sights)
	}
}

func TestAnEmptySlotOwesNoPayloadAttestation(t *testing.T) {
	g := newGloasNetwork(t, 4, firstSlot)
	g.tamper = func(_, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if vote, ok := f.(*wire.Consensus); ok && vote.Instance.Kind == duty.KindPayloadAttestation {
			t.Errorf("a member sent %+v", vote)
		}
		return f
	}
	g.attestPayload(firstSlot, make([]sight, 4))
	m := g.members[1]
	if missed := m.duties.Totals().Missed; missed != 0 || m.State().Counters.BeaconErrors != 0 {
		t.Errorf("%d misses, and %+v", missed, m.State().Counters)
	}
}

func TestTheWaitForTheBlockShrinksAtTheFork(t *testing.T) {
	const fork = firstSlot + slotsPerEpoch
	g := newGloasNetwork(t, 4, fork)
	for _, m := range g.members {
		m.headless = true
	}
	g.runTo(fork+1, 0)
	for s, wait := range map[duty.Slot]time.Duration{fork - 1: 4 * time.Second, fork: 3 * time.Second} {
		if into := g.landed[s]; into < wait || into > wait+time.Second/2 {
			t.Errorf("slot %d landed after %v, and the wait is %v", s, into, wait)
		}
	}
}

func TestMembersThatDifferOnThePayloadOfTheHeadAgree(t *testing.T) {
	for name, test := range map[string]struct {
		indices []uint64 // of the live members
		want    uint64
	}{
		"one has it":     {[]uint64{1, 0, 0}, 0},
		"two have it":    {[]uint64{1, 1, 0}, 1},
		"an even split":  {[]uint64{1, 0, 1, 0}, 1},
		"all have it":    {[]uint64{1, 1, 1, 1}, 1},
		"one node alone": {[]uint64{0, 0, 0, 1}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGloasNetwork(t, 4, firstSlot)
			for i, id := range g.committee().Members {
				if i >= len(test.indices) {
					g.kill(id)
					continue
				}
				m := g.members[id]
				m.headless = true
				m.lag = 50 * time.Millisecond
				m.answer = func(data duty.Attestation) duty.Attestation {
					data.Head = duty.Root{7}
					data.Index = test.indices[i]
					return data
				}
			}
			g.expectLanded("xxxx")
			for s, vote := range g.votes {
				if vote.Head != (duty.Root{7}) || vote.Index != test.want {
					t.Errorf("slot %d: %+v", s, vote)
				}
			}
		})
	}
}

func TestAProposalIsPreparedForFromTheEpochBeforeTheFork(t *testing.T) {
	const fork = firstSlot + slotsPerEpoch
	const builder = "https://builder.example"
	newPolicy := duty.Policy{FeeRecipient: duty.Address{2}, GasLimit: 77, Builder: true, Builders: builder}
	oldPolicy := newPolicy
	oldPolicy.FeeRecipient = duty.Address{1}
	g := newGloasNetwork(t, 4, fork,
		duty.PolicyChange{Policy: oldPolicy}, duty.PolicyChange{From: chain.EpochOf(fork), Policy: newPolicy})
	g.kill(4)
	g.owe(duty.Duty{Kind: duty.KindProposal, Slot: fork - 1, Validator: 2})
	g.owe(duty.Duty{Kind: duty.KindProposal, Slot: fork, Validator: 3, DependentRoot: duty.Root{5}})
	g.runTo(fork, time.Second)

	want := duty.ProposerPreferences{
		DependentRoot: duty.Root{5}, ProposalSlot: fork, Validator: 3, FeeRecipient: duty.Address{2}, GasTarget: 77,
	}
	nodesTold := map[duty.Slot]int{}
	for _, one := range g.submitted {
		if one.Duty.Kind == duty.KindProposerPreferences {
			nodesTold[one.Duty.Slot]++
			if one.Message != want {
				t.Errorf("slot %d: %+v", one.Duty.Slot, one.Message)
			}
		}
	}
	if len(nodesTold) != 3 || nodesTold[firstSlot] != 3 || nodesTold[fork-1] != 3 {
		t.Errorf("the nodes that were told, by slot: %v", nodesTold)
	}

	last := g.queries[slices.IndexFunc(g.queries, func(q duty.Query) bool {
		return q.Kind == duty.KindProposal && q.Slot == fork
	})]
	if !last.Builder || last.Builders == nil {
		t.Fatalf("the request for the block names no builder: %+v", last)
	}
	root := chain.SigningRoot(duty.BuilderAuth{Data: "builder.example", Slot: fork})
	asked := (*last.Builders)[0]
	if asked.URL != builder || !tbls.Verify(g.keys.Cluster.Validator(3).PublicKey, tbls.Hash(root[:]), asked.Signature) {
		t.Errorf("the auth for %s is not the proposer's", asked.URL)
	}
}

func TestAClockThatIsAheadDoesNotAskBeforeThePayloadIsDue(t *testing.T) {
	g := newGloasNetwork(t, 4, firstSlot)
	g.members[1].offset = 450 * time.Millisecond
	asked := 0
	g.intercept = func(m *member, action engine.Action) bool {
		if fetch, ok := action.(engine.Fetch); ok && fetch.Query.Kind == duty.KindPayloadAttestation {
			asked++
			if into := g.now.Sub(chain.Start(fetch.Query.Slot)); into < 6*time.Second {
				t.Errorf("operator %d asked after %v", m.Self, into)
			}
		}
		return g.serve(m, action)
	}
	g.attestPayload(firstSlot+1, slices.Repeat([]sight{payloadAndBlobs}, 4))
	if asked < 3 { // the fourth may follow the others before its own moment
		t.Errorf("%d members asked", asked)
	}
}
