package beacon

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

type fork struct {
	Version duty.Version `json:"current_version"`
	Epoch   duty.Epoch   `json:"epoch,string"`
}

// schedule lists forks from the oldest to the newest, whatever order the node gave, and names those that we sign for.
// A change of blob parameters may be listed too. It repeats a version, and changes no signature.
func (s spec) schedule(first duty.Version, forks []fork) []duty.Fork {
	known := []*duty.Version{s.Izar, s.Heze, s.Gloas, s.Fulu, s.Electra, s.Deneb, s.Capella, s.Bellatrix, s.Altair, &first}
	age := func(v duty.Version) int { // -1 for one that is newer than all
		return slices.IndexFunc(known, func(k *duty.Version) bool { return k != nil && *k == v })
	}
	names := map[int]string{}
	signedFor := duty.ForkNames()
	for i, name := range signedFor {
		names[len(signedFor)-1-i] = name
	}
	var schedule []duty.Fork
	for _, f := range forks {
		if f.Epoch <= maxSlot { // else it has no date yet
			schedule = append(schedule, duty.Fork{Name: names[age(f.Version)], Version: f.Version, Epoch: f.Epoch})
		}
	}
	slices.SortStableFunc(schedule, func(a, b duty.Fork) int { return age(b.Version) - age(a.Version) })
	return schedule
}

// withUnlisted adds to a node's list the forks that only its configuration dates. Nimbus lists no fork after Gloas.
func (s spec) withUnlisted(listed []fork) []fork {
	forks := slices.Clone(listed)
	for _, f := range s.dated {
		isCovered := func(l fork) bool { return l.Version == f.Version || l.Epoch > f.Epoch && l.Epoch <= maxSlot }
		if !slices.ContainsFunc(listed, isCovered) {
			forks = append(forks, f)
		}
	}
	return forks
}

// withBuiltInForks returns the schedule to go by on a node's word.
// On a known network, the node can only add forks after the built-in ones.
// We sign for such a fork if we know its rules, and it is not a built-in fork's name again.
// A wrong date can cost duties. It cannot get a validator slashed, since the slashing store ignores forks.
func withBuiltInForks(claim Claim) []duty.Fork {
	known, ok := claim.Network.Known()
	if !ok {
		return claim.forks
	}
	schedule := slices.Clone(known.Forks)
	newest := schedule[len(schedule)-1]
	for _, f := range claim.forks {
		if f.Epoch <= newest.Epoch || f.Version == newest.Version {
			continue
		}
		if slices.ContainsFunc(known.Forks, func(builtIn duty.Fork) bool { return builtIn.Name == f.Name }) {
			f.Name = ""
		}
		schedule = append(schedule, f)
	}
	return schedule
}

// chooseForks gives the chain the schedule of the first node with which we are in contact, beside the built-in one.
// So a fallback's forks count only while every node before it is silent or refused, and a silent node's are forgotten.
// A node that lacks a built-in fork is out of date, and goes last. So does one that a fork has left behind,
// unless no committee could sign under that fork: on an empty chain, a fallback that lies would give the same answers.
// That takes some slots to see, or only the fork's first block if enough fellows' nodes date the fork too.
// While no node is in contact, nothing is signed, and the last schedule stays.
func (c *Client) chooseForks() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var inContact []health
	for _, n := range c.nodes() {
		if seen := n.snapshot(); seen.admitted {
			inContact = append(inContact, seen)
		}
	}
	if len(inContact) == 0 {
		return
	}
	chain := c.chain.Load()
	network := duty.Network{GenesisValidatorsRoot: chain.GenesisValidatorsRoot}
	known, _ := network.Known()
	upToDate := func(h health) bool {
		return !slices.ContainsFunc(known.Forks, func(f duty.Fork) bool { return h.forkAt(chain, f.Epoch).Version != f.Version })
	}
	chosen := inContact[max(0, slices.IndexFunc(inContact, upToDate))]
	present, _ := chain.SlotAt((*c.wall.Load())())
	overrules := func(h health) bool {
		fork, crossed := h.crossedWithout(chosen, chain, present)
		if !crossed || c.fellows.Lack != nil && c.fellows.Lack(fork.Epoch) {
			return false
		}
		isStuck := chosen.inSyncBefore != 0 && !chosen.hasRecentHead(present) || chosen.outOfSync
		return isStuck || chosen.head < chain.FirstSlot(fork.Epoch) && c.fellows.Date != nil && c.fellows.Date(fork.Epoch)
	}
	if i := slices.IndexFunc(inContact, overrules); i >= 0 {
		chosen = inContact[i]
	}
	if c.takesAnyFork {
		chosen = c.furthestForks(chosen, chain.EpochOf(present))
	}
	chain.SetForks(withBuiltInForks(Claim{Network: network, forks: chosen.forks}))
	chain.SetBlobLimits(chosen.blobLimits)
}

// FellowsForks say what the nodes of an operator's fellows know of a fork of some epoch. Neither may call the client.
type FellowsForks struct {
	Lack func(duty.Epoch) bool // no committee could sign under it
	Date func(duty.Epoch) bool // each committee could, with us
}

// HeedFellows has the client weigh their word before it follows a fallback over a fork.
func (c *Client) HeedFellows(fellows FellowsForks) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fellows = fellows
}

// NoForkFrom returns the epoch after the last fork that any of the nodes has dated, or 0 if none has answered yet.
func (c *Client) NoForkFrom() (from duty.Epoch) {
	for _, n := range c.nodes() {
		for _, f := range n.snapshot().forks {
			from = max(from, f.Epoch+1)
		}
	}
	return from
}

// crossedWithout returns a fork that we sign for, if a node has crossed it and another was not upgraded for it.
// If that is so, the other node takes no more blocks. While it does take them, the fork has not come.
func (h health) crossedWithout(other health, ours *duty.Chain, present duty.Slot) (_ duty.Fork, crossed bool) {
	shared := len(other.forks)
	if len(h.forks) <= shared || !slices.Equal(h.forks[:shared], other.forks) {
		return duty.Fork{}, false
	}
	reached := h.forkAt(ours, ours.EpochOf(min(h.head, present)))
	return reached, reached.Name != "" && slices.Contains(h.forks[shared:], reached)
}

// forkAt returns the fork that holds in an epoch by the node's own schedule.
func (h health) forkAt(ours *duty.Chain, e duty.Epoch) duty.Fork { return ours.ForkAmong(h.forks, e) }

// checkSameFork returns an error if a node is at another fork in an epoch than we are.
func (n *node) checkSameFork(ours *duty.Chain, e duty.Epoch) error {
	theirs := n.snapshot().forkAt(ours, e).Version
	if want := ours.ForkAt(e).Version; theirs != want {
		return fmt.Errorf("beacon node %s: it has fork %v in epoch %d, where the schedule that we go by has %v: "+
			"upgrade whichever node is out of date", n.name, theirs, e, want)
	}
	return nil
}

// checkSameForks returns an error if a node in contact is at another fork than we are, in any epoch from e on.
func (n *node) checkSameForks(ours *duty.Chain, e duty.Epoch) error {
	seen := n.snapshot()
	if !seen.admitted {
		return nil
	}
	if forks := ours.Forks(); len(forks) > 0 {
		e = max(e, forks[0].Epoch) // a built-in schedule leaves out the forks that we do not sign for
	}
	for _, f := range slices.Concat(ours.Forks(), seen.forks) {
		if err := n.checkSameFork(ours, max(e, f.Epoch)); err != nil {
			return err
		}
	}
	return nil
}
