package keymanager

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// A member that has missed a resharing has no link to the new members, and its old fellows may have missed as much.
// So it calls the members that the log names, and asks them for the certificate.

// errand is what we ask of one operator.
type errand struct {
	pool     manifest.Digest
	member   manifest.OperatorRecord
	sharings []keyapi.SharingName
}

// askSuccessors takes lists of validators of which a log has a later generation than we do, until ctx ends.
func (m *Manager) askSuccessors(ctx context.Context, behind <-chan []tbls.PublicKey) {
	const callsAtOnce = 16
	for {
		select {
		case keys := <-behind:
			errands := m.errandsFor(keys)
			fanout.Over(callsAtOnce, len(errands), func(i int) { m.runErrand(ctx, errands[i]) })
		case <-ctx.Done():
			return
		}
	}
}

// errandsFor draws one member to ask for each validator. The next round draws again.
func (m *Manager) errandsFor(keys []tbls.PublicKey) (errands []*errand) {
	present, _, err := m.epoch()
	if err != nil {
		return nil
	}
	c := m.ShareDB.Contents()
	logs := map[manifest.Digest]*poollog.State{}
	byMember := map[[2]manifest.Digest]*errand{}
	for _, key := range keys {
		v, known := c.Validators[key]
		if !known || !v.Held() {
			continue
		}
		pool := v.Newest().Pool
		if logs[pool] == nil {
			logs[pool] = m.Logs.StateSoon(pool)
		}
		strangers, sharings := successorsOf(v, logs[pool], present)
		if len(strangers) == 0 {
			continue
		}
		member := strangers[rand.IntN(len(strangers))]
		name := [2]manifest.Digest{pool, manifest.Digest(member.Identity)}
		if byMember[name] == nil {
			byMember[name] = &errand{pool: pool, member: member}
			errands = append(errands, byMember[name])
		}
		byMember[name].sharings = append(byMember[name].sharings, sharings...)
	}
	return errands
}

// successorsOf returns the later sharings that may have taken office by now, and those of their members that are no
// party to what we know. The parties are asked over the links.
func successorsOf(
	v sharedb.ValidatorShares, log *poollog.State, present duty.Epoch,
) (strangers []manifest.OperatorRecord, sharings []keyapi.SharingName) {
	newest := v.Newest()
	if log == nil || log.Validators[newest.Ticket] == nil {
		return nil, nil
	}
	generations := log.Validators[newest.Ticket].Generations
	begun := func(w duty.Watermark) bool { return w.Target <= present }
	for _, generation := range generations[min(int(newest.Generation)+1, len(generations)):] {
		before := len(sharings)
		for _, sharing := range generation.Sharings {
			if slices.ContainsFunc(sharing.Watermarks, begun) {
				sharings = append(sharings, keyapi.SharingName{PublicKey: newest.PublicKey, Digest: sharing.Digest})
			}
		}
		for _, id := range generation.Members {
			if len(sharings) > before && !slices.Contains(v.Parties(), log.Operators[id].Identity) {
				strangers = append(strangers, log.Operators[id])
			}
		}
	}
	return strangers, sharings
}

// runErrand gives up at any failure, since the next round asks again.
func (m *Manager) runErrand(ctx context.Context, e *errand) {
	conn, err := m.Logs.Call(ctx, e.pool, e.member)
	if err != nil {
		return
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	const askedAtOnce = 256
	for sharings := range slices.Chunk(e.sharings, askedAtOnce) {
		results, err := keyapi.Show.Ask(conn, sharings, logkeeper.CallTime)
		if err != nil {
			return
		}
		var news []*manifest.Certificate
		for _, result := range results {
			if result.Answer.Certificate == nil {
				continue
			}
			verified, err := verifiedNews(m.ShareDB.Contents(), []*manifest.Certificate{result.Answer.Certificate})
			if err != nil {
				return
			}
			news = append(news, verified...)
		}
		if err := m.learn(news, nil); err != nil {
			m.Log.Error("a successor's certificate is not saved", "error", err)
			return
		}
	}
}
