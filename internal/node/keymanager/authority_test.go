package keymanager_test

import (
	"crypto/ed25519"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// lose restarts a member without some of the files of its logs. Its vault stays.
func (m *member) lose(patterns ...string) {
	m.stop()
	for _, pattern := range patterns {
		for _, path := range must(filepath.Glob(filepath.Join(m.folder, pattern))) {
			m.w.ok(os.Remove(path))
		}
	}
	m.start(m.disk.Durable())
}

func (p *pool) hotKeyNotice(key ed25519.PrivateKey) poollog.Mandate {
	time.Sleep(time.Millisecond)
	order := poollog.HotKey{Number: poollog.MomentOf(time.Now()), Key: manifest.KeyOf(key)}
	return p.signed(poollog.Order{HotKey: &order})
}

func TestAMemberThatHasLostItsLogObeysNoReplacedGuardian(t *testing.T) {
	inWorld(t, func(p *pool) {
		key := p.create(1, 2, 3, 4).PublicKey
		thiefsKey := newKey()
		stolenExit := p.signed(poollog.Order{Exit: []tbls.PublicKey{key}})
		stolenExit.LimitExit(manifest.KeyOf(thiefsKey), stolenExit.ExitUntil())
		stolenExit.Sign(p.guardian)
		guardian := newKey()
		p.order(poollog.Order{Guardian: &manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(guardian)}}})
		p.append(poollog.Change{Confirm: new(p.state.LastMandate)})
		p.op[1].lose("*.log", "*.notes")

		must(ask(p.callAs(manifest.ReaderKey(p.state.Pool), 1), keyapi.Notify, p.hotKeyNotice(thiefsKey)))
		synctest.Wait()
		if _, err := ask(p.callAs(thiefsKey, 1), keyapi.ShowExits, stolenExit); err == nil {
			p.Error("the replaced guardian has ordered an exit")
		}

		p.spread()
		p.guardian = guardian
		must(ask(p.call(1), keyapi.ShowExits, p.signed(poollog.Order{Exit: []tbls.PublicKey{key}})))
	})
}

func TestAMemberThatHasLostItsNotesObeysNoReplacedHotKey(t *testing.T) {
	inWorld(t, func(p *pool) {
		hotKey := newKey()
		notice := p.hotKeyNotice(hotKey)
		must(ask(p.call(1), keyapi.Notify, notice))
		synctest.Wait()
		p.op[1].lose("*.notes")
		if _, err := ask(p.call(1), keyapi.Survey, tbls.PublicKey{}); err == nil {
			p.Error("the replaced hot key is served")
		}
		must(ask(p.callAs(manifest.ReaderKey(p.state.Pool), 1), keyapi.Notify, notice))
		must(ask(p.callAs(hotKey, 1), keyapi.Survey, tbls.PublicKey{}))
	})
}

// fromHost is a connection that comes from a host of its own.
type fromHost struct {
	net.Conn
	host byte
}

func (c fromHost) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, 0, 0, c.host)} }

// readFrom calls operator 1 with the reader key.
func (p *pool) readFrom(host byte) *call {
	ours, theirs := net.Pipe()
	p.Cleanup(func() { _ = ours.Close() })
	reader := manifest.KeyOf(manifest.ReaderKey(p.state.Pool))
	go func() { _ = p.op[1].manager.ServePool(&keyapi.Conn{Conn: fromHost{theirs, host}}, reader) }()
	c := &call{Conn: &keyapi.Conn{Conn: ours}}
	must(ask(c, keyapi.Greet, keyapi.Greeting{Version: keyapi.Version, Pool: p.state.Pool}))
	return c
}

// The other witnesses would otherwise take it for an earlier release, and tell it of no vote.
func TestAnOperatorSaysThatItEchoes(t *testing.T) {
	inWorld(t, func(p *pool) {
		ours, theirs := net.Pipe()
		p.Cleanup(func() { _ = ours.Close() })
		go func() { _ = p.op[1].manager.ServePool(&keyapi.Conn{Conn: theirs}, manifest.KeyOf(p.hotKey)) }()
		greeting := keyapi.Greeting{Version: keyapi.Version, Pool: p.state.Pool}
		if !must(ask(&call{Conn: &keyapi.Conn{Conn: ours}}, keyapi.Greet, greeting)).Echoes {
			p.Error("it does not")
		}
	})
}

func TestAFloodOfReadersCrowdsOutOnlyItsOwnHosts(t *testing.T) {
	inWorld(t, func(p *pool) {
		owner := p.readFrom(1)
		first := p.readFrom(2)
		for i := range byte(100) {
			p.readFrom(2 + i%8)
		}
		synctest.Wait()
		must(ask(owner, keyapi.Notify, p.hotKeyNotice(newKey())))
		if _, err := ask(first, keyapi.Standing, keyapi.None{}); err == nil {
			p.Error("the flood has lost no connection")
		}
	})
}

// Whoever has more addresses than an operator has places must still outrun the owner's two round trips.
func TestAConnectionOutlastsAllButOneRoomfulFromNewHosts(t *testing.T) {
	inWorld(t, func(p *pool) {
		for host := range byte(40) {
			p.readFrom(host)
		}
		owner := p.readFrom(100)
		for host := range byte(15) {
			p.readFrom(200 + host)
		}
		synctest.Wait()
		must(ask(owner, keyapi.Notify, p.hotKeyNotice(newKey())))
	})
}

// A thief of the guardian can log later generations that nobody holds.
func TestMadeUpGenerationsGiveAMemberNoLimitThatSkipsRule6(t *testing.T) {
	inWorld(t, func(p *pool) {
		first := p.handOver(p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 4), 1, 2, 3)
		madeUp := *first
		for range 2 {
			p.nextEpoch()
			p.orderResharing(&madeUp, 1, 2, 3, 4)
			madeUp.Generation++
			outcome := poollog.OutcomeOf(&madeUp.Sharing, p.watermark())
			p.append(poollog.Change{Sharings: []poollog.Outcome{outcome}})
		}
		p.commit(first, 1, 2, 3, 4)
		p.expectNoLimit(1, first)

		p.nextEpoch()
		second := p.begin(first, 1, 2, 3, 4)
		p.op[1].set(func() { p.op[1].lowestSource = p.epoch() })
		p.refused("may have signed over", p.askHandover(1, p.handoverRequest(second)))
	})
}
