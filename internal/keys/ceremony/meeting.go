package ceremony

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/base/mpc"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	// parties is how many batches are under way at once beside a member on v0.3.1. Each party has a stream of its own, and
	// the stream after those is for all else.
	parties = 16
	// deepParties is the same among later members, with the further streams after that one. A batch takes some 40 round
	// trips, whatever the bandwidth. More parties gain nothing at a gigabit and 100 ms, and each takes 4 MB.
	deepParties = 32
	// DeepLeaves is how many leaves they have under way.
	DeepLeaves = deepParties * batchLeaves
	// stallLimit, for each 16 parties, ends a meeting in which no batch is finished. At 1 Mbit/s, their first take 37 minutes.
	stallLimit = time.Hour
)

var errStalled = errors.New("no batch has been finished for an hour or more")

// meeting is one stretch of time in which all four members are connected.
type meeting struct {
	*Member
	Venue
	ctx   context.Context
	end   context.CancelCauseFunc
	conns [txmss.Members]*background.Conn
	all   mpc.Group
	stall *time.Timer
	// depth is how many batches are under way at once.
	depth int
}

// Meet holds one meeting, and returns the certificate. After an error, meet again: only unfinished batches are lost.
func (m *Member) Meet(ctx context.Context, venue Venue) (*izarkey.Certificate, error) {
	g := &meeting{Member: m, Venue: venue}
	g.ctx, g.end = context.WithCancelCause(ctx)
	defer g.end(nil)
	m.enter(keyapi.StageMeeting)
	if err := g.gather(); err != nil {
		return nil, err
	}
	g.stall = time.AfterFunc(g.patience(), func() { g.end(errStalled) })
	defer g.stall.Stop()

	before := m.stored().Furthest
	certificate, err := g.hold()
	if err == nil {
		return certificate, nil
	}
	if !errors.Is(err, mpc.ErrLie) {
		err = cmp.Or(context.Cause(g.ctx), err) // which names the connection that failed first
	}
	g.end(err)
	m.enter(keyapi.StageMeeting)
	return nil, errors.Join(err, m.update(func(r *record) {
		if r.Furthest == before && ctx.Err() == nil {
			r.Futile++
		}
	}))
}

// gather connects to the three others. From the first moment on, the loss of one connection ends all. So nobody waits on
// a connection to a member that has given the meeting up.
func (g *meeting) gather() error {
	var calls sync.WaitGroup
	for seat := range txmss.Seat(txmss.Members) {
		if seat == g.seat {
			continue
		}
		calls.Go(func() {
			raw, err := g.Connect(g.ctx, seat)
			if err != nil {
				g.end(fmt.Errorf("%s has not joined: %w", g.Names[seat], err))
				return
			}
			conn := g.Uplink.NewConn(raw, deepParties+1)
			g.conns[seat] = conn
			context.AfterFunc(g.ctx, conn.Close)
			go func() { g.end(fmt.Errorf("the connection to %s has ended: %w", g.Names[seat], conn.Wait())) }()
		})
	}
	calls.Wait()
	if err := context.Cause(g.ctx); err != nil {
		return err
	}
	if g.all, g.depth = g.group(parties), parties; g.AllGoDeep != nil && g.AllGoDeep() {
		g.depth = deepParties
	}
	return nil
}

func (g *meeting) patience() time.Duration { return stallLimit * time.Duration(g.depth/parties) }

func (g *meeting) group(stream int) mpc.Group {
	group := mpc.Group{Seat: g.seat}
	for seat, conn := range g.conns {
		if conn != nil {
			group.Peers[seat] = conn.Stream(stream)
		}
	}
	return group
}

func (g *meeting) hold() (*izarkey.Certificate, error) {
	r := g.stored()
	order, parameter, whole := g.order.Digest(), r.Charter.parameter(), r.Charter.whole()
	if !r.Pledged && whole != (manifest.Digest{}) && CheckTable(&r.Charter.Draft, g.TablePath()) != nil {
		whole = manifest.Digest{} // the table is damaged or older than the record, so a run must make what it lacks
	}
	said := order
	if g.offersTable {
		said, g.offersTable = offering(order), false
	}
	heard, err := g.all.Announce(slices.Concat(said[:], parameter[:], whole[:]))
	if err != nil {
		return nil, err
	}
	offer := takeOffer(&heard, order)
	same := sameIn(heard, order[:], parameter[:], whole[:])
	sameOrder, sameCharter, sameTable := same[0], same[1], same[1] && same[2]
	switch {
	case !sameOrder:
		return nil, errors.New("the members have different orders")
	case sameCharter && offer != nil && (!r.Pledged || whole == offer.whole):
		sameTable, err = true, g.passTable(offer)
	case r.Pledged && !sameTable:
		g.offersTable = sameCharter && said == order
		return nil, errors.New("we have signed a certificate, and a member no longer shows its table")
	case !sameCharter:
		err = g.charter()
	}
	if err == nil && !sameTable {
		err = g.run()
	}
	if err != nil {
		return nil, err
	}
	return g.certify()
}

// compare reports, for each of our values, whether all four have it. A value of zeros stands for none.
func (g *meeting) compare(values ...[]byte) (same []bool, _ error) {
	heard, err := g.all.Announce(slices.Concat(values...))
	if err != nil {
		return nil, err
	}
	return sameIn(heard, values...), nil
}

func sameIn(heard [txmss.Members][]byte, values ...[]byte) (same []bool) {
	for _, ours := range values {
		isSame := len(bytes.TrimLeft(ours, "\x00")) > 0
		for seat := range heard {
			isSame, heard[seat] = isSame && bytes.HasPrefix(heard[seat], ours), heard[seat][len(ours):]
		}
		same = append(same, isSame)
	}
	return same
}

// certify needs our whole table in the record. So if one honest member has pledged, all can sign in any later meeting.
func (g *meeting) certify() (_ *izarkey.Certificate, err error) {
	g.enter(keyapi.StageCertificate)
	certificate := g.stored().Charter.Draft
	digest := certificate.Digest()
	if err := cmp.Or(g.CheckStands(), context.Cause(g.ctx)); err != nil {
		return nil, err
	}
	if err := g.all.Confirm("the table", digest[:]); err != nil {
		return nil, err
	}
	if err := g.update(func(r *record) { r.Pledged = true }); err != nil {
		return nil, err
	}
	if certificate.Signatures, err = g.signTogether("certificate", digest); err != nil {
		return nil, err
	}
	_, _ = g.all.Tell([]byte{0}) // so that we hang up on nobody who still waits for a signature
	return &certificate, nil
}

// signTogether returns all four members' signatures, by seat.
func (g *meeting) signTogether(subject string, digest manifest.Digest) (signatures []manifest.Signature, _ error) {
	own := manifest.Sign(g.Identity, digest)
	heard, err := g.all.Tell(own[:])
	if err != nil {
		return nil, err
	}
	for seat, member := range g.order.Members {
		if signatures = append(signatures, manifest.Signature(heard[seat])); !member.Signed(digest, signatures[seat]) {
			return nil, fmt.Errorf("%w: %s's signature is not on the %s that we have", mpc.ErrLie, g.Names[seat], subject)
		}
	}
	return signatures, nil
}
