package adversary

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file builds every vote and proof, valid or forged, and puts them into frames.

// vote returns a Prepare or a Commit.
func (p *plot) vote(t qbft.Type, r qbft.Round, v *value) qbft.Message {
	m := qbft.Message{Type: t, Round: r, Digest: v.digest}
	if t == qbft.Prepare && !p.voters.Led(r) {
		m.Value = v.bytes
	}
	return m
}

func decision(v *value) qbft.Message {
	return qbft.Message{Type: qbft.Decided, Round: 1, Value: v.bytes}
}

func propose(r qbft.Round, v *value, grounds []qbft.RoundChangeReport) qbft.Message {
	return qbft.Message{Type: qbft.Propose, Round: r, Value: v.bytes, Reports: grounds}
}

// claim is the adversary's round change report: that it always voted for a value, and saw that value prepared in a round.
// The zero claim reports nothing, which leaves the next leader free to propose any value.
type claim struct {
	prepared qbft.Round
	digest   qbft.Digest
}

func (t claim) report(signer qbft.Member, r qbft.Round) qbft.RoundChangeReport {
	voted := slices.Repeat([]qbft.Digest{t.digest}, int(r)-1)
	return qbft.RoundChangeReport{Signer: signer, Round: r, Prepared: t.prepared, Digest: t.digest, Voted: voted}
}

func (p *plot) report(signer qbft.Member, r qbft.Round, t claim) qbft.RoundChangeReport {
	return p.voters.Sign(p.keys[signer], t.report(signer, r))
}

// roundChange builds the RoundChange for the round's leader. With no value, the report claims nothing.
// With a value, the report claims that the value was prepared in the latest possible round.
func (p *plot) roundChange(r qbft.Round, claimed *value) qbft.Message {
	m, t := qbft.Message{Type: qbft.RoundChange, Round: r}, claim{}
	if claimed != nil {
		m.Value, t = claimed.bytes, claim{r - 1, claimed.digest}
	}
	m.Reports = []qbft.RoundChangeReport{p.report(p.self, r, t)}
	return m
}

// grounds are the honest reports for a round, and the same claim from each of the gang.
func (p *plot) grounds(r qbft.Round, t claim) (reports []qbft.RoundChangeReport) {
	for _, v := range p.votes {
		if v.Type == qbft.RoundChange && v.Round == r {
			reports = append(reports, v.Reports...)
		}
	}
	for _, member := range append(slices.Clone(p.accomplices), p.self) {
		reports = append(reports, t.report(member, r))
	}
	return reports
}

// signed returns the reports with the gang's signatures on its own.
func (p *plot) signed(reports []qbft.RoundChangeReport) []qbft.RoundChangeReport {
	for i, r := range reports {
		if key := p.keys[r.Signer]; key != nil {
			reports[i] = p.voters.Sign(key, r)
		}
	}
	return reports
}

// justify returns a value and valid grounds for proposing it, if enough honest reports have arrived.
// The gang tells whichever claim justifies the wanted value or, failing that, any other.
func (p *plot) justify(r qbft.Round, wanted *value) (*value, []qbft.RoundChangeReport) {
	if r == 1 {
		return wanted, nil
	}
	if reports := p.grounds(r, claim{}); p.voters.Free(reports) {
		return wanted, p.signed(reports)
	}
	for _, o := range slices.Concat([]proposal{{value: wanted}}, p.proposals, p.reported) {
		for prepared := qbft.Round(1); prepared < r; prepared++ {
			if reports := p.grounds(r, claim{prepared, o.digest}); p.voters.Bound(reports, o.digest) {
				return o.value, p.signed(reports)
			}
		}
	}
	return nil, nil
}

// forgery is a way to fake a leader's grounds.
type forgery int

const (
	noReports forgery = iota
	tooFewReports
	hearsay // genuine reports, in which only the gang stands behind the value
	oneReportRepeated
	othersNames
	forgeries
)

func (f forgery) grounds(p *plot, r qbft.Round, v *value) (reports []qbft.RoundChangeReport) {
	if r == 1 {
		return nil
	}
	size := p.voters.Quorum()
	switch f {
	case tooFewReports:
		reports = p.grounds(r, claim{})
		return p.signed(reports[max(0, len(reports)-size+1):])
	case hearsay:
		return p.signed(p.grounds(r, claim{r - 1, v.digest}))
	case oneReportRepeated:
		return slices.Repeat([]qbft.RoundChangeReport{p.report(p.self, r, claim{})}, size)
	case othersNames:
		for signer := range qbft.Member(size) {
			reports = append(reports, p.voters.Sign(p.keys[p.self], claim{}.report(signer, r)))
		}
	}
	return reports
}

// withBadProof spoils a message's last report in the scalar's low byte, so that only the full
// check finds the fault. A vote has no proof but its digest, which then stands for no value.
func (p *plot) withBadProof(m qbft.Message) qbft.Message {
	m.Reports = slices.Clone(m.Reports)
	switch {
	case len(m.Reports) > 0:
		signature := &m.Reports[len(m.Reports)-1].Signature
		signature[len(signature)/2] ^= 1
	case m.Type == qbft.Propose:
		m.Reports = []qbft.RoundChangeReport{claim{}.report(p.self, m.Round)}
	default:
		m.Digest[0] ^= 1
	}
	return m
}

func (p *plot) frame(m qbft.Message) wire.Frame { return &wire.Consensus{Instance: p.id, Message: m} }

// say sends a message now.
func (a *adversary) say(l lies, p *plot, to []qbft.Member, m qbft.Message) {
	a.sayAt(l, a.now, p, to, m)
}

// sayAt keeps the report of a RoundChange for the leader. The others count it by the link, whatever that report is worth.
func (a *adversary) sayAt(l lies, at time.Time, p *plot, to []qbft.Member, m qbft.Message) {
	if m.Type == qbft.RoundChange {
		if i := slices.Index(to, p.voters.Leader(m.Round)); i >= 0 {
			a.send(l, at, p, to[i:i+1], p.frame(m))
			to = slices.Concat(to[:i], to[i+1:])
		}
		m = qbft.Message{Type: m.Type, Round: m.Round}
	}
	a.send(l, at, p, a.sayFirstVote(l, at, p, to, m), p.frame(m))
}

// sendPartials sends to those of the addressees that collect. Under Izar it sends leanXMSS partials for the same validators.
func (a *adversary) sendPartials(l lies, at time.Time, p *plot, to []qbft.Member, m duty.Message, partials []wire.PartialSignature) {
	to = slices.DeleteFunc(slices.Clone(to), func(m qbft.Member) bool { return !slices.Contains(p.collectors, m) })
	if a.signsAtLeaves(p) {
		for i := 0; i < len(partials) && len(to) > 0; i++ {
			p.orders = append(p.orders, leafOrder{l, at, to, partials[i].Validator, m})
		}
		a.sendOrderedPartials(p)
		return
	}
	for chunk := range slices.Chunk(partials, wire.MaxItems) {
		a.send(l, at, p, to, &wire.Partials{Instance: p.id, Message: m, Signatures: chunk})
	}
}

func (a *adversary) send(l lies, at time.Time, p *plot, to []qbft.Member, f wire.Frame) {
	if partials, ok := f.(*wire.Partials); ok {
		f = a.withOurBasis(*partials)
	}
	a.sendBytes(l, at, p, to, wire.Encode(at, f))
}

func (a *adversary) sendBytes(l lies, at time.Time, p *plot, to []qbft.Member, frame []byte) {
	for _, member := range to {
		a.post(l, at, p.committee.Members[member], frame)
	}
}
