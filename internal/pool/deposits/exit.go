package deposits

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Exit is the Beacon API's SignedVoluntaryExit. An exit never expires, and whoever has it can send it.
type Exit struct {
	Message struct {
		Epoch duty.Epoch          `json:"epoch,string"`
		Index duty.ValidatorIndex `json:"validator_index,string"`
	} `json:"message"`
	Signature tbls.Signature `json:"signature"`

	PublicKey tbls.PublicKey `json:"-"` // zero in an exit that was read from a file
}

// IsSignedBy reports whether a key has signed the exit for this chain.
func (e Exit) IsSignedBy(key tbls.PublicKey, chain *duty.Chain) bool {
	root := chain.ExitRoot(e.Message.Epoch, e.Message.Index)
	return tbls.Verify(key, tbls.Hash(root[:]), e.Signature)
}

// exiting is one validator whose members are asked for an exit.
type exiting struct {
	exit    Exit
	untried []*manifest.Certificate // the sharings whose members have not been asked yet
	signing *calls.Signing
	faults  []dkg.Fault
	err     error
}

// signers returns the certificates whose members can sign for a validator, the newest first.
func signers(k *survey.Key) []*manifest.Certificate {
	if held := k.Held(); len(held) > 0 || k.Current() == nil {
		return held
	}
	return []*manifest.Certificate{k.Current()} // so that the outcome names the members that fail
}

var errNoCertificate = errors.New("no member that answers has a certificate of it")

// SignExits has the members sign an exit for each validator, which is valid from an epoch. The mandates must cover them.
func SignExits(
	conns *calls.Conns, keys []*survey.Key, onChain map[tbls.PublicKey]beacon.ValidatorState,
	mandates []mandate.Mandate, chain *duty.Chain, epoch duty.Epoch,
) (exits []Exit, _ *report.Outcome) {
	var all []*exiting
	for _, k := range keys {
		state, known := onChain[k.PublicKey]
		e := &exiting{exit: Exit{PublicKey: k.PublicKey}, untried: signers(k), err: errNoCertificate}
		e.exit.Message.Epoch, e.exit.Message.Index = epoch, state.Index
		if !known {
			e.untried, e.err = nil, errors.New("the chain does not know it yet")
		}
		all = append(all, e)
	}
	for {
		open := slices.DeleteFunc(slices.Clone(all), func(e *exiting) bool { return e.err == nil || len(e.untried) == 0 })
		if len(open) == 0 {
			break
		}
		tryNextSharings(conns, open, mandates, chain)
	}
	outcome := new(report.Outcome)
	for _, e := range all {
		outcome.Add(e.err, e.faults, conns.Operators)
		if e.err == nil {
			exits = append(exits, e.exit)
		}
	}
	return exits, outcome
}

// tryNextSharings asks the members of each validator's next untried sharing for the exit.
func tryNextSharings(conns *calls.Conns, all []*exiting, mandates []mandate.Mandate, chain *duty.Chain) {
	members := map[manifest.Digest][]cluster.OperatorID{}
	for _, e := range all {
		e.signing, e.untried = &calls.Signing{Sharing: &e.untried[0].Sharing}, e.untried[1:]
		members[e.signing.Sharing.ValidatorID] = e.signing.Sharing.Members.IDs()
	}
	calls.Ask(conns, keyapi.ShowExits, mandates, func(m mandate.Mandate, ask calls.Asker[mandate.Mandate, keyapi.None]) {
		var ids []cluster.OperatorID
		for _, named := range m.Exit.Validators {
			ids = cluster.Union(ids, members[named.ValidatorID])
		}
		for _, id := range ids {
			ask(id, m, calls.Ignore) // a member that refuses the mandate refuses its exits too
		}
	})
	calls.Ask(conns, keyapi.Exit, all, func(e *exiting, ask calls.Asker[keyapi.ExitOrder, keyapi.ExitPartial]) {
		s := e.signing.Sharing
		calls.AskMembers(e.signing, ask, keyapi.ExitOrder{
			PublicKey: s.PublicKey, Generation: s.Generation, Sharing: s.Digest(),
			Index: e.exit.Message.Index, Epoch: e.exit.Message.Epoch,
		})
	})
	fanout.Cores(len(all), func(i int) {
		e := all[i]
		root := chain.ExitRoot(e.exit.Message.Epoch, e.exit.Message.Index)
		e.exit.Signature, e.err = e.signing.Combine(tbls.Hash(root[:]))
		e.faults = append(e.faults, e.signing.Faults...)
	})
}
