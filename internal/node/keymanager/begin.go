package keymanager

import (
	"context"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// This file has rule 11. A member that starts while the log has a watermark for the next epoch may have promised it, and
// cannot be cleared. If the pool has died, nobody would end that doubt. So the member asks the new members for what the
// pool would have brought, and hands over. Rule 10 does the rest.
// A member that has stored a limit may do that in any later epoch too, since it then only repeats its promise.

// unbegun is a logged resharing for which we collect a request.
type unbegun struct {
	name    keyapi.SharingName
	members []cluster.OperatorID // the new ones, by the pool's ids
	at      duty.Watermark
	present duty.Epoch

	// By the new members' places.
	receipts []*keyapi.Receipt
	proofs   []tbls.Signature
}

// noteBehind tells beginHandovers of the validators of which a log has a later generation than we do.
func (m *Manager) noteBehind() {
	select {
	case <-m.handing.behind: // only Run sends, so there is room afterwards
	default:
	}
	m.handing.behind <- m.behind
}

// beginHandovers runs until ctx ends. It looks twice in a slot, while a log is ahead of us.
func (m *Manager) beginHandovers(ctx context.Context) {
	var behind []tbls.PublicKey
	var due <-chan time.Time
	for m.Cleared != nil {
		if due == nil && len(behind) > 0 {
			due = time.After(m.syncInterval() / 8)
		}
		select {
		case behind = <-m.handing.behind:
		case <-due:
			due = nil
			for pool, open := range m.inDoubt(behind) {
				m.begin(ctx, pool, open)
			}
		case <-ctx.Done():
			return
		}
	}
}

// inDoubt returns, by pool, the resharings that we could hand over, and that end a generation for which we are not cleared.
func (m *Manager) inDoubt(behind []tbls.PublicKey) map[manifest.Digest][]*unbegun {
	now := m.present()
	if !now.Known {
		return nil
	}
	c := m.ShareDB.Contents()
	ids, unlinked := c.LocalIDs(), m.Host.Unlinked()
	byPool := map[manifest.Digest][]*unbegun{}
	for _, key := range behind {
		v, known := c.Validators[key]
		if !known || v.Newest().Share == nil || m.handing.has(sharedb.NameOf(&v.Newest().Sharing)) ||
			m.Cleared(new(c.Describe(v, v.Newest().Generation))) {
			continue
		}
		ours, away := v.Newest(), 0
		for _, member := range ours.Members {
			if slices.Contains(unlinked, ids[member.Identity]) {
				away++
			}
		}
		limit, _ := c.Limit(sharedb.NameOf(&ours.Sharing))
		u := loggedResharing(m.Logs.StateSoon(ours.Pool), ours, func(w duty.Watermark) bool {
			return w.Target == now.Epoch+1 || w == limit.Watermark && limit.Successors != manifest.Digest{}
		})
		// With too few to follow us, a limit would only stop the validator.
		if u != nil && away <= ours.Members.F() {
			u.present = now.Epoch
			byPool[ours.Pool] = append(byPool[ours.Pool], u)
		}
	}
	return byPool
}

// has reports whether we are handing a generation over already.
func (h *openHandovers) has(name sharedb.GenerationName) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.byEnding[name] != nil || h.judging[name] > 0
}

// loggedResharing returns nil unless a log's newest sharing follows ours, with a watermark that fits. It takes the last.
func loggedResharing(log *poollog.State, ours *sharedb.CertifiedShare, fits func(duty.Watermark) bool) *unbegun {
	if log == nil {
		return nil
	}
	v := log.Validators[ours.Ticket]
	if v == nil || len(v.Generations) != int(ours.Generation)+2 {
		return nil
	}
	next := v.Newest()
	if len(next.Members) == 0 || len(next.Sharings) == 0 {
		return nil // a stop, or not dealt yet
	}
	sharing := next.Sharings[len(next.Sharings)-1]
	at := len(sharing.Watermarks) - 1
	for at >= 0 && !fits(sharing.Watermarks[at]) {
		at--
	}
	if at < 0 {
		return nil
	}
	return &unbegun{
		name: keyapi.SharingName{PublicKey: ours.PublicKey, Digest: sharing.Digest}, members: next.Members,
		at:       sharing.Watermarks[at],
		receipts: make([]*keyapi.Receipt, len(next.Members)), proofs: make([]tbls.Signature, len(next.Members)),
	}
}

// begin collects the requests, and judges them as the pool's own. If one is refused, the next round tries again.
func (m *Manager) begin(ctx context.Context, pool manifest.Digest, open []*unbegun) {
	const callsAtOnce = 16
	pc := m.withoutPool(pool)
	if pc == nil {
		return
	}
	var members []cluster.OperatorID
	for _, u := range open {
		members = append(members, u.members...)
	}
	members = cluster.Union(members)
	// A silent member must not use up the epoch.
	ctx, cancel := context.WithTimeout(ctx, 2*keyapi.HandoverTick(m.Host.Chain()))
	defer cancel()
	fanout.Over(callsAtOnce, len(members), func(i int) { pc.collectFrom(ctx, members[i], open) })

	var requests []keyapi.HandoverRequest
	for _, u := range open {
		if r, found := u.request(); found {
			requests = append(requests, r)
		}
	}
	if pc = m.withoutPool(pool); pc != nil { // the log may have changed meanwhile
		pc.handOver(requests)
	}
}

// collectFrom asks one new member for its receipts and proofs, and writes only to that member's places.
func (pc *poolConnection) collectFrom(ctx context.Context, member cluster.OperatorID, open []*unbegun) {
	open = slices.DeleteFunc(slices.Clone(open), func(u *unbegun) bool { return !slices.Contains(u.members, member) })
	var names []keyapi.SharingName
	var wanted []keyapi.ProofRequest
	for _, u := range open {
		names = append(names, u.name)
		wanted = append(wanted, keyapi.ProofRequest{SharingName: u.name, Epoch: u.present})
	}
	shown, proofs := pc.showAndProve(ctx, member, names, wanted)
	for i := range proofs {
		place := slices.Index(open[i].members, member)
		open[i].receipts[place], open[i].proofs[place] = shown[i].Receipt, proofs[i]
	}
}

// showAndProve returns nothing if a member does not answer, and a zero answer for each refusal.
func (pc *poolConnection) showAndProve(
	ctx context.Context, member cluster.OperatorID, names []keyapi.SharingName, wanted []keyapi.ProofRequest,
) (shown []keyapi.Shown, proofs []tbls.Signature) {
	if member == pc.self.ID {
		shown, _ = pc.show(names)
		proofs, _ = pc.prove(wanted)
		return shown, proofs
	}
	conn, err := pc.Logs.Call(ctx, pc.pool, pc.log.Operators[member])
	if err != nil {
		return nil, nil
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	showings, err := keyapi.Show.Ask(conn, names, logkeeper.CallTime)
	if err != nil {
		return nil, nil
	}
	provings, _ := keyapi.Prove.Ask(conn, wanted, logkeeper.CallTime)
	for i := range provings {
		shown, proofs = append(shown, showings[i].Answer), append(proofs, provings[i].Answer)
	}
	return shown, proofs
}

// request leaves out a liar's receipt, which would spoil the others.
func (u *unbegun) request() (r keyapi.HandoverRequest, found bool) {
	r = keyapi.HandoverRequest{
		Watermark: u.at, Epoch: u.present, Proofs: u.proofs, Receipts: make([]manifest.Signature, len(u.members)),
	}
	for place, receipt := range u.receipts {
		if receipt != nil && receipt.Sharing.Digest() == u.name.Digest && len(receipt.Sharing.Members) == len(u.members) &&
			receipt.Sharing.Members[place].Identity.Signed(u.name.Digest, receipt.Signature) {
			r.Sharing, r.Receipts[place], found = receipt.Sharing, receipt.Signature, true
		}
	}
	return r, found
}
