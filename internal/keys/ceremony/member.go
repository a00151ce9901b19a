package ceremony

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/mpc"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Config is what a Member works with.
type Config struct {
	Dir        string // for this one ceremony
	Identity   ed25519.PrivateKey
	Processors mpc.Processor
	Now        func() time.Time
	Uplink     *background.Uplink
}

// Venue is what a meeting needs beside the member's files.
type Venue struct {
	// Connect waits until it has a connection on which a seat's holder is about to meet us, or ctx ends.
	Connect func(ctx context.Context, seat txmss.Seat) (net.Conn, error)
	// AllGoDeep reports, after the three connections are made, whether each seat has said on its own that it can have
	// DeepLeaves under way. Nil stands for no.
	AllGoDeep func() bool
	// Present returns the present epoch, and how many slots an epoch has.
	Present func() (epoch, slots uint64)
	// CheckStands fails if the order may no longer be carried out. It is asked from time to time, and before we sign the certificate.
	CheckStands func() error
	// Names are what errors call the members, by seat.
	Names [txmss.Members]string
}

// Member is our part in one ceremony. One goroutine at a time may meet, halt or prove. The rest is safe at any time.
type Member struct {
	Config
	order   Order
	seat    txmss.Seat
	reveals *vrf.Tree // of the charter, unless that was made before the last start
	proof   proof
	// offersTable is set for one meeting, after one in which a member has lacked the table that we have signed.
	offersTable bool

	mu       sync.Mutex
	record   record
	progress keyapi.CeremonyProgress
	standing keyapi.CeremonyStanding
}

// Begin stores an order in a new folder.
func Begin(cfg Config, order *Order) (*Member, error) {
	r := &record{Order: *order, Advanced: mandate.MomentOf(cfg.Now())}
	m, err := newMember(cfg, r)
	if err != nil {
		return nil, err
	}
	return m, r.save(cfg.Dir, cfg.Identity)
}

// Open returns the ceremony that a folder holds.
func Open(cfg Config) (*Member, error) {
	r, err := loadRecord(cfg.Dir, cfg.Identity)
	if err != nil {
		return nil, err
	}
	return newMember(cfg, r)
}

func newMember(cfg Config, r *record) (*Member, error) {
	seat, isMember := r.Order.SeatOf(manifest.KeyOf(cfg.Identity))
	if !isMember || len(r.Order.Members) != txmss.Members {
		return nil, errors.New("we are not one of the validator's four members")
	}
	progress := keyapi.CeremonyProgress{Stage: keyapi.StageMeeting, Made: r.Furthest}
	return &Member{Config: cfg, order: r.Order, seat: seat, record: *r, progress: progress}, nil
}

// Order returns the ceremony's order. Nobody may change it.
func (m *Member) Order() *Order { return &m.order }

// Seat returns ours.
func (m *Member) Seat() txmss.Seat { return m.seat }

// HasCharter reports whether we have stored a charter.
func (m *Member) HasCharter() bool { return m.stored().Charter != nil }

// TablePath returns where the table is made.
func (m *Member) TablePath() string { return filepath.Join(m.Dir, tableFile) }

// Progress says how far the ceremony has come.
func (m *Member) Progress() keyapi.CeremonyProgress {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.progress
	p.Validator, p.Order, p.Leaves = m.order.Validator, m.order.Digest(), m.order.Leaves
	p.Pledged, p.Futile = m.record.Pledged, m.record.Futile
	p.Stalled = max(0, m.Now().Sub(m.record.Advanced.Time()))
	if m.record.Halted {
		p.Stage = keyapi.StageHalted
	}
	return p
}

// SetHalted stores whether the ceremony is halted. Its caller then neither meets the others nor hears them.
func (m *Member) SetHalted(halted bool) error { return m.update(func(r *record) { r.Halted = halted }) }

func (m *Member) stored() record {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.record
}

// update changes the record once the change is on the disk.
func (m *Member) update(change func(*record)) error {
	r := m.stored()
	change(&r)
	if err := r.save(m.Dir, m.Identity); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.record = r
	return nil
}

func (m *Member) enter(stage keyapi.Stage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress.Stage, m.progress.PerHour = stage, 0
}

// noteMade takes the leaves that we have, and how many of them a run has made in so long.
// The record's next save takes the news along.
func (m *Member) noteMade(all, fresh int, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.progress.Stage, m.progress.Made = keyapi.StageLeaves, uint32(all)
	m.progress.PerHour = uint32(float64(fresh) / max(took, time.Second).Hours())
	if m.progress.Made > m.record.Furthest {
		m.record.Furthest, m.record.Advanced, m.record.Futile = m.progress.Made, mandate.MomentOf(m.Now()), 0
	}
}

// compute does long work on one of the processors. It does not wait for the work once ctx has ended.
func compute[T any](ctx context.Context, processors mpc.Processor, work func() (T, error)) (T, error) {
	return fanout.Await(ctx, func() (T, error) {
		processors.Acquire()
		defer processors.Release()
		if err := ctx.Err(); err != nil {
			var none T
			return none, err
		}
		return work()
	})
}
