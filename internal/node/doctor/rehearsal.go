package doctor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// This file judges a rehearsal: whether each duty of the present and the next fork would land through each node.

const (
	slowCure = "Give the node and its execution client more processor and a faster disk, or a shorter way to this machine."
	failCure = "See the node's log, and let the request through any proxy. If the node is up to date, report this."
	forkCure = "Upgrade the node and its execution client before the fork, and let its new routes through any proxy."
)

// rehearsed is what one node has shown.
type rehearsed struct {
	reading
	*beacon.Rehearsal
	probes []beacon.Trial // of the next fork
}

// rehearseDuties saves no pass unless all that we publish gets through.
func (e *exam) rehearseDuties(ctx context.Context, healthy []reading, canPublish func(duty.Fork) bool) {
	if e.Quick {
		return
	}
	healthy = slices.DeleteFunc(slices.Clone(healthy), func(r reading) bool {
		return r.stuck() || r.chain.CheckFork(r.chain.EpochOf(r.slot)) != nil || e.Config.SetDeadlines(r.chain) != nil
	})
	if len(healthy) == 0 { // the check of the beacon nodes has said why
		e.savePasses(nil)
		return
	}
	terms, chain := e.readTerms(), healthy[0].chain
	forks := forksAhead(healthy)
	if e.Progress != nil {
		e.Progress(fmt.Sprintf("Rehearsing the duties, which takes %v or more. Nothing is signed.", 2*chain.SlotLength))
	}
	nodes := make([]rehearsed, len(healthy))
	fanout.Over(len(nodes), len(nodes), func(i int) {
		nodes[i].reading = healthy[i]
		nodes[i].Rehearsal = &beacon.Rehearsal{Client: healthy[i].client, Ours: terms.ours, OfPools: terms.all, IsStopped: e.stopped(), IsWanted: terms.pays}
		if nodes[i].run(ctx, forks); len(forks) > 1 {
			nodes[i].probes = nodes[i].Probe(ctx, forks[1])
		}
	})
	if ctx.Err() != nil {
		return
	}
	var passed []duty.Fork
	for i, fork := range forks {
		passes := e.judgeFork(nodes, fork, i > 0)
		if i > 0 {
			passes = e.executionHasFork(ctx, healthy[0], fork) && passes
		}
		if passes && canPublish(fork) {
			passed = append(passed, fork)
		}
	}
	if names := duty.ForkNames(); len(forks) == 1 && forks[0].Name != names[len(names)-1] {
		e.note(Healthy, "", "no node has a date for %s yet, so rehearse again once it has one", names[slices.Index(names, forks[0].Name)+1])
	}
	e.check = "fee recipient"
	hasRecipients := e.judgeRecipients(nodes, terms, forks[len(forks)-1])
	e.check = "builders"
	hasBuilders := e.builders(ctx, terms, healthy, forks)
	e.check = "rehearsal"
	e.savePasses(slices.DeleteFunc(passed, func(f duty.Fork) bool {
		return f.Rules().SeparatePayload && !hasBuilders || f.Rules().HashBased && !hasRecipients
	}))
}

// run gives a slow node a second try, and keeps the quicker of each two answers. Any machine stalls now and then.
func (n rehearsed) run(ctx context.Context, forks []duty.Fork) {
	n.Run(ctx)
	first := n.Trials
	if !slices.ContainsFunc(first, func(t beacon.Trial) bool {
		return slices.ContainsFunc(forks, func(f duty.Fork) bool {
			return t.Err == nil && isSlow(t, n.roomFor(t.Kind, n.chain.FirstSlot(f.Epoch)))
		})
	}) {
		return
	}
	n.Trials = nil
	n.Run(ctx)
	for i, again := range n.Trials[:min(len(first), len(n.Trials))] {
		if again.What == first[i].What && again.Err == nil && again.Took < first[i].Took {
			first[i] = again
		}
	}
	n.Trials = first
}

func isSlow(t beacon.Trial, room time.Duration) bool { return t.Took > room*2/3 }

// forksAhead returns the present fork, and the next that we sign for if it is built in or any node has dated it.
func forksAhead(healthy []reading) []duty.Fork {
	epoch := healthy[0].chain.EpochOf(healthy[0].slot)
	forks := []duty.Fork{healthy[0].chain.ForkAt(epoch)}
	for _, r := range healthy {
		if at := slices.IndexFunc(r.chain.Forks(), func(f duty.Fork) bool { return f.Epoch > epoch && f.Name != forks[0].Name }); at >= 0 {
			if next := r.chain.ForkAmong(r.chain.Forks(), r.chain.Forks()[at].Epoch); next.Name != "" {
				return append(forks, next)
			}
		}
	}
	return forks
}

// judgeFork reports whether some node passes. The failures of the others are then only warnings.
// A coming fork needs the first node, by whose dates the operator goes.
func (e *exam) judgeFork(nodes []rehearsed, fork duty.Fork, isAhead bool) (passes bool) {
	first := len(e.findings)
	for _, n := range nodes {
		before := len(e.findings)
		isWhole := e.judgeTrials(n, fork, isAhead)
		if isWhole && Failures(e.findings[before:]) == 0 {
			passes = passes || !isAhead || n.name == e.nodeNames[0]
			e.notePass(n, fork, isAhead)
		}
	}
	if isAhead && nodes[0].name != e.nodeNames[0] {
		e.note(Warning, "Ask again once that node serves.", "%s: it is not known whether the first node, %s, has this fork", fork.Name, e.nodeNames[0])
	}
	for i := first; passes && i < len(e.findings); i++ {
		if e.findings[i].Verdict == Failure {
			e.findings[i].Verdict = Warning
		}
	}
	return passes
}

// judgeTrials reports whether each request was made and answered. A coming fork gets the present times, and its own deadlines.
func (e *exam) judgeTrials(n rehearsed, fork duty.Fork, isAhead bool) (isWhole bool) {
	if isAhead {
		if err := n.CheckFork(fork); err != nil {
			e.note(Failure, forkCure, "%v, which begins on %s", err, n.dateOf(fork))
			return false
		}
		var lacking []string
		for _, t := range n.probes {
			if errors.Is(t.Err, beacon.ErrNoRoute) {
				lacking = append(lacking, t.What)
			} else if errors.Is(t.Err, beacon.ErrNoRouteYet) {
				e.note(Warning, forkCure, "%s: %v", fork.Name, t.Err)
			} else if t.Err != nil {
				e.note(Failure, failCure, "%s: the request for %s fails: %v", fork.Name, t.What, t.Err)
			}
		}
		if len(lacking) > 0 {
			e.note(Failure, forkCure, "%s lacks %s, which begins on %s: it has no route for %s", n.name, fork.Name, n.dateOf(fork), strings.Join(lacking, ", "))
		}
	}
	isWhole = true
	for _, t := range n.Trials {
		room := n.roomFor(t.Kind, n.chain.FirstSlot(fork.Epoch))
		switch isUntried := errors.Is(t.Err, beacon.ErrNotTried); {
		case isUntried && fork.Rules().HashBased && !isAhead:
			e.note(Healthy, "", "%s: %s was %v", fork.Name, t.What, t.Err)
		case t.Err != nil && isAhead:
			isWhole = false
		case isUntried:
			isWhole = false
			e.note(Warning, "Ask again later, or while the operator is stopped.", "%s: %s was %v", fork.Name, t.What, t.Err)
		case errors.Is(t.Err, context.DeadlineExceeded):
			e.note(Failure, slowCure, "%s: %s is too slow: it did not give %s within a slot", fork.Name, n.name, t.What)
		case t.Err != nil:
			e.note(Failure, failCure, "%s: the request for %s fails: %v", fork.Name, t.What, t.Err)
		case t.Took > room:
			e.note(Failure, slowCure, "%s: %s is too slow: it took %v for %s, and the duty would be late after %v",
				fork.Name, n.name, brief(t.Took), t.What, brief(room))
		case isSlow(t, room):
			e.note(Warning, slowCure, "%s: %s is slow: it took %v for %s, of the %v that the duty can spare",
				fork.Name, n.name, brief(t.Took), t.What, brief(room))
		}
	}
	return isWhole
}

// roomFor returns how long the node may take over an answer. A quarter of a duty's time is left to the committee, and its
// submission takes as long as the node's quickest answer.
func (n rehearsed) roomFor(kind duty.Kind, slot duty.Slot) time.Duration {
	if kind == 0 {
		return n.chain.Span(duty.RequestTimeout)
	}
	opens, due := n.chain.Window(kind, slot)
	switch kind {
	case duty.KindAttestation, duty.KindSyncMessage: // if the slot's block is late
		opens = opens.Add(n.chain.Hasten(n.chain.Span(duty.BlockWait), slot))
	case duty.KindPayloadAttestation:
		opens = n.chain.BlobsDue(slot)
	}
	quickest := n.chain.SlotLength
	for _, t := range n.Trials {
		if t.Err == nil {
			quickest = min(quickest, t.Took)
		}
	}
	return max(due.Sub(opens)*3/4-quickest, 0)
}

func brief(d time.Duration) time.Duration { return d.Round(time.Millisecond) }

func (n rehearsed) dateOf(fork duty.Fork) string {
	return n.chain.Start(n.chain.FirstSlot(fork.Epoch)).UTC().Format(time.DateOnly)
}

func (e *exam) notePass(n rehearsed, fork duty.Fork, isAhead bool) {
	if isAhead {
		routes := ""
		if len(n.probes) > 0 {
			routes = ", has its routes,"
		}
		e.note(Healthy, "", "%s: %s has scheduled it for %s%s and is quick enough for its deadlines. Only the fork can show its answers",
			fork.Name, n.name, n.dateOf(fork), routes)
		return
	}
	var times, empty []string
	var lists time.Duration
	for _, t := range n.Trials {
		switch {
		case t.Kind == 0:
			lists = max(lists, t.Took)
		case t.Empty:
			empty = append(empty, t.What)
		case t.Err == nil:
			times = append(times, fmt.Sprint(t.What, " in ", brief(t.Took)))
		}
	}
	found := fmt.Sprintf("%s: each duty would land in time. %s gave %s, and each list within %v", fork.Name, n.name, strings.Join(times, ", "), brief(lists))
	if len(empty) > 0 {
		found += ". It answered, but had nothing to give, for " + strings.Join(empty, " and ")
	}
	e.note(Healthy, "", "%s", found)
}

// judgeRecipients reports whether each node's default is known to be a pool's.
func (e *exam) judgeRecipients(nodes []rehearsed, terms poolTerms, last duty.Fork) (areRight bool) {
	areRight = true
	for _, n := range nodes {
		switch {
		case n.Default == nil && n.chain.RulesAt(n.slot).HashBased: // no block shows it, and the epoch that needed it is past
		case n.Default == nil:
			areRight = false
			if !slices.ContainsFunc(n.Trials, func(t beacon.Trial) bool { return t.Kind == duty.KindProposal && t.Err != nil }) {
				e.note(Warning, "See in the node's settings that it is the pool's.",
					"the blocks of %s pay their proposers' own recipients, and do not show its default", n.name)
			}
		case len(terms.recipients) == 0:
			e.note(Healthy, "", "the default of %s is %v. No pool names one yet", n.name, *n.Default)
		case terms.pays(*n.Default):
			e.note(Healthy, "", "the default of %s is the pool's, %v", n.name, *n.Default)
		default:
			verdict := Warning
			if areRight = false; last.Rules().HashBased {
				verdict = Failure
			}
			e.note(verdict, fmt.Sprintf("Set the node's default fee recipient to %v, as with --suggested-fee-recipient.", terms.recipients[0]),
				"the default fee recipient of %s is %v, which is no pool's. Members refuse a block that pays it, "+
					"as the node's blocks may in Izar's first epoch", n.name, *n.Default)
		}
	}
	return areRight
}

func (e *exam) savePasses(forks []duty.Fork) {
	if len(manifest.Files(e.path(operator.PoolsDir))) == 0 {
		return // only pools read it
	}
	passes := operator.Passes{Nodes: e.nodeNames}
	for _, f := range forks {
		passes.Forks = append(passes.Forks, f.Name)
	}
	if err := passes.Save(e.Dir); err != nil {
		e.note(Warning, "Run this as the folder's owner.", "no pool will see this rehearsal's result: %v", err)
	}
}
