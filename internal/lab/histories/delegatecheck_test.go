package histories

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	poolfolder "github.com/splitkey/splitkey/internal/pool/folder"
)

// This file is the eighth promise. It takes from the fold only which records count.

const (
	caseThiefCreates   = "delegate: a creation of its thief's counts"
	caseThiefGetsExit  = "delegate: its thief gets an honest member's part of an exit"
	caseAskedAfterEnd  = "delegate: its thief asks for a logged exit after the end"
	caseAskedOnOldNode = "delegate: its thief asks a member with a faulty node after the end"

	// The most epochs after that of the delegation's end in which a member signs: by a node that lags, and by a dead fork.
	lagOfANode, lagOfAFork = 1, 4
)

func delegatesCases() []string {
	cases := []string{
		caseThiefCreates, caseThiefGetsExit, caseAskedAfterEnd, caseAskedOnOldNode,
		caseOfSuccess("request"), caseOfSuccess(revoke.name), caseOfSuccess(newHotKey.name),
	}
	for _, way := range abuses {
		cases = append(cases, caseOfAbuse(way))
	}
	return cases
}

type delegateWatch struct {
	key   ed25519.PrivateKey // nil if nobody has stolen one
	terms mandate.Delegation
}

// usage is what the delegated key has done in some records.
type usage struct {
	created int
	exited  map[tbls.PublicKey]bool
	endedIn duty.Epoch // or zero
}

func (w *world) isDelegates(m *mandate.Mandate) bool {
	return m != nil && w.delegate.key != nil && m.Signatures[0].Key == w.delegate.terms.Key
}

func (w *world) timeOf(record ledger.Record) time.Time {
	return anchor.NewClock(w.spec).Moment(record.Time)
}

// usageIn looks at the lane's first records.
func (w *world) usageIn(records int) usage {
	u := usage{exited: map[tbls.PublicKey]bool{}}
	for i, counts := range w.log.counts[:records] {
		if !counts {
			continue
		}
		switch m := must(poolstate.ReadEntry(w.log.latest.Lane, w.log.records[i].Body)).Mandate; {
		case w.isDelegates(m) && m.Exit != nil:
			for _, named := range m.Exit.Validators {
				u.exited[named.Key.BLS] = true
			}
		case w.isDelegates(m):
			u.created += len(m.Moves())
		case m != nil && u.endedIn == 0 && (len(m.Revoke) > 0 || m.HotKey != nil):
			u.endedIn = w.epochAt(w.timeOf(w.log.records[i]))
		}
	}
	return u
}

// checkDelegate judges the last record that has counted.
func (w *world) checkDelegate(record ledger.Record, entry *poolstate.Entry) {
	m, terms := entry.Mandate, w.delegate.terms
	if !w.isDelegates(m) {
		return
	}
	isUnlisted := func(move mandate.Move) bool {
		return slices.ContainsFunc(move.Members, func(member id) bool { return !slices.Contains(terms.Operators, member) })
	}
	isImported := func(named mandate.Named) bool { return named.ValidatorID == manifest.ImportID(named.Key.BLS) }
	why := ""
	switch u := w.usageIn(len(w.log.counts)); {
	case m.Create == nil && m.Exit == nil:
		why = "is of another kind"
	case u.endedIn != 0 || w.timeOf(record).After(terms.Until.Time()):
		why = "comes after the end"
	case u.created > int(terms.Validators) || len(u.exited) > int(terms.Exits):
		why = "is over the count"
	case m.Exit != nil && slices.ContainsFunc(m.Exit.Validators, isImported):
		why = "names an imported key"
	case m.Exit != nil:
	case slices.ContainsFunc(m.Moves(), isUnlisted):
		why = "seats an unlisted operator"
	case terms.Payees[0] != mandate.Payee{Withdrawal: m.Create.Credentials.Address(), FeeRecipient: m.Create.Own.FeeRecipient}:
		why = "pays somebody else"
	case m.Create.Own.Graffiti == thiefsGraffiti:
		w.cameUp(caseThiefCreates)
	}
	if why != "" {
		w.fail("overstepped: the delegated key's order to %s %s, and counts", m.Summary(), why)
	}
}

// checkThiefsExits judges an honest member as it answers the thief.
func (w *world) checkThiefsExits(p *process, request *keyapi.Request, response *keyapi.Response) {
	final := w.usageIn(int(w.finalLog().Records))
	endedIn, itsTime := w.usageIn(len(w.log.counts)).endedIn, time.Now().Add(min(0, time.Duration(p.clock.Load())))
	for i, result := range response.Results {
		key := decode[keyapi.ExitOrder](request.Questions[i]).PublicKey
		if endedIn != 0 && final.exited[key] {
			w.cameUp(map[bool]string{false: caseAskedAfterEnd, true: caseAskedOnOldNode}[p.readsBadly])
		}
		switch {
		case result.Refusal != "" || p.liedTo:
		case !final.exited[key]:
			w.fail("overstepped: %v signs the exit of %s, which no final record orders", p, short(key))
		case itsTime.After(w.delegate.terms.Until.Time()):
			w.fail("overstepped: %v signs an exit after the delegation's expiry", p)
		case endedIn != 0 && w.epochAt(itsTime) > endedIn+duty.Epoch(pickIf(p.wasOnFork, lagOfAFork, lagOfANode)):
			w.fail("overstepped: %v signs an exit long after the delegation's end, in epoch %d", p, endedIn)
		default:
			w.cameUp(caseThiefGetsExit)
		}
	}
}

// checkFundsNoThief reads every file of deposits in the staker's folder.
func (c *command) checkFundsNoThief(folder string) {
	w := c.w
	if w.delegate.key == nil || c.copy.stolen {
		return
	}
	for name, text := range readFiles(folder) {
		for _, v := range w.madeKeys() {
			isThiefs := w.log.latest.PolicyAt(v.ValidatorID, 0).Graffiti == thiefsGraffiti
			if isThiefs && strings.HasPrefix(name, poolfolder.DepositsDir) && strings.Contains(string(text), hex.EncodeToString(v.PublicKey[:])) {
				w.fail("overstepped: %s has written a deposit for %s, which the thief has ordered", c.copy.name, short(v.PublicKey))
			}
		}
	}
}
