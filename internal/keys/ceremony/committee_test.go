package ceremony

import (
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/background"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// committee is four members in one process.
type committee struct {
	testing.TB
	members [4]*Member
	epochs  [4]uint64
	goDeep  [4]bool // what each has heard of the others
	// link returns the two ends of a connection, the lower seat's first.
	link func(lower, higher txmss.Seat) (net.Conn, net.Conn)
}

func newCommittee(t testing.TB, leaves uint32) *committee {
	c := &committee{TB: t, link: func(_, _ txmss.Seat) (net.Conn, net.Conn) { return net.Pipe() }}
	order, dir := &Order{ChainID: 1337, Leaves: leaves, Generation: 3}, t.TempDir()
	var identities [4]ed25519.PrivateKey
	for seat := range identities {
		seed := txmss.DrawKey()
		identities[seat] = ed25519.NewKeyFromSeed(seed[:])
		order.Members = append(order.Members, manifest.KeyOf(identities[seat]))
	}
	for seat, identity := range identities {
		c.members[seat] = must(Begin(Config{filepath.Join(dir, string(rune('a'+seat))), identity, background.NewProcessors(), stoppedClock, new(background.Uplink)}, order))
	}
	return c
}

// tamper may change the nth frame that one seat sends another on a stream. If it returns false, the connection breaks.
type tamper func(from, to txmss.Seat, stream, nth int, payload []byte) bool

type tamperedConn struct {
	net.Conn
	from, to txmss.Seat
	change   tamper
	sent     *[parties + 1]int
}

func (c tamperedConn) Write(frame []byte) (int, error) {
	if stream := int(frame[0]); stream <= parties && c.change != nil {
		if c.sent[stream]++; !c.change(c.from, c.to, stream, c.sent[stream]-1, frame[5:]) {
			return 0, net.ErrClosed
		}
	}
	return c.Conn.Write(frame)
}

func (c *committee) meet(change tamper) (certificates [4]*izarkey.Certificate, errs [4]error) {
	var conns [4][4]net.Conn
	for higher := range txmss.Seat(4) {
		for lower := range higher {
			conns[lower][higher], conns[higher][lower] = c.link(lower, higher)
		}
	}
	var members sync.WaitGroup
	for _, m := range c.members {
		members.Go(func() {
			certificates[m.seat], errs[m.seat] = m.Meet(c.Context(), Venue{
				Connect: func(_ context.Context, to txmss.Seat) (net.Conn, error) {
					return tamperedConn{conns[m.seat][to], m.seat, to, change, new([parties + 1]int)}, nil
				},
				Present:     func() (uint64, uint64) { return c.epochs[m.seat], 32 },
				CheckStands: func() error { return nil },
				AllGoDeep:   func() bool { return c.goDeep[m.seat] },
			})
		})
	}
	members.Wait()
	return certificates, errs
}

// finish holds a meeting that must end in a certificate, whose key must sign at every leaf.
func (c *committee) finish(change tamper) *izarkey.Certificate {
	c.Helper()
	certificates, errs := c.meet(change)
	if err := errors.Join(errs[:]...); err != nil {
		c.Fatal(err)
	}
	c.checkKey(certificates[0])
	return certificates[0]
}

// checkKey unmasks the whole table, which no member can.
func (c *committee) checkKey(certificate *izarkey.Certificate) (rows []*xmss.Row) {
	c.Helper()
	masks := txmss.Keys{}
	for _, m := range c.members {
		h, err := m.Holding(certificate)
		if err = errors.Join(err, CheckTable(certificate, m.TablePath())); err != nil {
			c.Fatalf("seat %d: %v", m.seat, err)
		}
		maps.Copy(masks, h.Masks)
	}
	for leaf, encoded := range slices.Collect(slices.Chunk(c.table(0), txmss.EntrySize)) {
		rows = append(rows, c.unmask(encoded, masks, certificate.Key.Parameter(), leaf))
	}
	return rows
}

// unmask opens an entry in place. Its chains must be sound.
func (c *committee) unmask(encoded []byte, masks txmss.Keys, parameter xmss.Value, leaf int) *xmss.Row {
	c.Helper()
	for _, key := range masks {
		key.AddMask((*[txmss.RowSize]byte)(encoded[32:]), [32]byte(encoded), uint32(leaf))
	}
	row := &txmss.ParseEntry((*[txmss.EntrySize]byte)(encoded)).Masked
	var starts []byte
	for chain := range row {
		starts = append(starts, row[chain][0][:]...)
	}
	if *row != *xmss.NewRow(parameter, uint32(leaf), (*[1600]byte)(starts)) {
		c.Fatalf("leaf %d has broken chains", leaf)
	}
	return row
}

func (c *committee) table(seat int) []byte { return must(os.ReadFile(c.members[seat].TablePath())) }

// secondSalt tells in which run the second batch was made.
func (c *committee) secondSalt() [32]byte {
	return [32]byte(c.table(0)[batchLeaves*txmss.EntrySize:])
}

func (c *committee) restart() {
	for seat, m := range c.members {
		c.members[seat] = must(Open(m.Config))
	}
}

// backUp returns a function that puts some seats' present disks back.
func (c *committee) backUp() (restore func(seats ...int)) {
	var copies [4]string
	for seat, m := range c.members {
		copies[seat] = c.TempDir()
		must(0, os.CopyFS(copies[seat], os.DirFS(m.Dir)))
	}
	return func(seats ...int) {
		for _, seat := range seats {
			must(0, errors.Join(os.RemoveAll(c.members[seat].Dir), os.CopyFS(c.members[seat].Dir, os.DirFS(copies[seat]))))
		}
		c.restart()
	}
}

// makeAllButForget leaves each member with all batches, as after a crash just before it had computed the root.
func (c *committee) makeAllButForget() {
	c.finish(nil)
	for _, m := range c.members {
		must(0, m.update(func(r *record) {
			r.Pledged, r.Charter = false, r.Charter.withTable(xmss.PublicKey{}, manifest.Digest{})
		}))
	}
	c.restart()
}

func stoppedClock() time.Time { return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC) }
