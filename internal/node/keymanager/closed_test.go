package keymanager_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

func (m *member) setCapacity(capacity int) error {
	return m.db.Update(func(c *sharedb.Contents) bool {
		c.Record.Capacity = capacity
		return true
	})
}

// A takeover drops all later generations, so the log would let the old one go to a second list.
func TestAGenerationWhoseLimitIsDroppedIsHandedOverToNobody(t *testing.T) {
	inWorld(t, func(first *pool) {
		victim := first.op[1]
		second := first.secondPoolOf(victim)
		old := second.moveTo(second.importAlone(1, duty.Watermark{}), 1, 11, 12, 13).cert
		kept, last := second.state.Height, old
		for range 14 {
			first.nextEpoch()
			last = second.moveTo(last, 1, 11, 12, 13).cert
		}
		if _, stored := victim.stored().Limit(sharedb.NameOf(&old.Sharing)); stored {
			first.Fatal("the limit is still there")
		}
		first.ok(victim.db.Update(func(c *sharedb.Contents) bool {
			clear(c.Validators) // as when they are freed
			return true
		}))
		victim.restore(victim.disk.Durable())
		second.takeOver(kept)
		first.nextEpoch()

		rival := second.logMoveTo(old, 11, 12, 13, 14)
		request := keyapi.HandoverRequest{
			Sharing: rival.cert.Sharing, Receipts: rival.cert.Receipts, Previous: old,
			Watermark: rival.cert.LowWatermark, Epoch: second.epoch(),
		}
		entry := second.state.Validators[old.Ticket].Newest().Sharings[0].Entry
		for _, share := range rival.shares {
			request.Proofs = append(request.Proofs, rival.cert.ProveShare(share, entry, request.Epoch))
		}
		first.refused("hand this one over to nobody", second.askHandover(1, request))
	})
}

func TestHandoversOfKeysThatWereNeverHeldDoNotSwellTheVaultWithoutBound(t *testing.T) {
	inWorld(t, func(p *pool) {
		empty := p.op[4].disk.Durable()
		var requests []keyapi.HandoverRequest
		for range 4 {
			old := p.create(1, 2, 3, 4)
			request := p.handoverRequest(p.begin(old, 1, 2, 3, 5))
			request.Previous = old
			requests = append(requests, request)
		}
		p.op[4].restore(empty)
		p.ok(p.op[4].setCapacity(1))
		for _, request := range requests[:3] {
			p.ok(p.askHandover(4, request))
		}
		p.refused("we have never held it", p.askHandover(4, requests[3]))
		p.ok(p.askHandover(4, requests[0]))

		p.ok(p.op[4].setCapacity(2))
		p.ok(p.askHandover(4, requests[3]))
	})
}

// No follower polls, so no old share is erased, just as if one member never proved its own.
func TestUnerasedSharesOfOneKeyDoNotSwellTheVaultWithoutBound(t *testing.T) {
	inWorld(t, func(p *pool) {
		cert := p.create(1, 2, 3, 4)
		p.ok(p.op[4].setCapacity(1))
		for range 30 {
			next := p.refreshUnlessFull(cert)
			if next == nil {
				break
			}
			cert = next
		}
		if held := len(p.op[4].stored().Validators[cert.PublicKey].Generations); held != 25 {
			p.Fatalf("the vault keeps %d shares of one validator, want 25", held)
		}
		p.ok(p.op[4].setCapacity(2))
		p.reshare(cert, 1, 2, 4, 5)
	})
}

// A member that has missed the last dealing has no share to prove, however long it runs.
func TestAFullVaultAdvisesWhatHelps(t *testing.T) {
	inWorld(t, func(p *pool) {
		cert := p.create(1, 2, 3, 4)
		p.ok(p.op[4].setCapacity(1))
		defer func() {
			if refusal := fmt.Sprint(recover()); !strings.Contains(refusal, "`splitkey record --capacity`") {
				p.Errorf("the refusal is: %s", refusal)
			}
		}()
		for range 30 {
			cert = p.reshare(cert, 1, 2, 3, 4)
		}
	})
}

// refreshUnlessFull returns nil if a member refuses the share for its old ones. Any other failure panics.
func (p *pool) refreshUnlessFull(of *manifest.Certificate) *manifest.Certificate {
	defer func() {
		if failure := recover(); failure != nil && !strings.Contains(fmt.Sprint(failure), "shares of it, since") {
			panic(failure)
		}
	}()
	return p.reshare(of, of.Members.IDs()...)
}
