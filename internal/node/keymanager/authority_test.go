package keymanager_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

func TestAReplacedHotKeyLosesItsOpenConnections(t *testing.T) {
	inWorld(t, func(p *pool) {
		thief := p.call(1)
		must(ask(thief, keyapi.Survey, tbls.PublicKey{}))
		p.newHotKey()
		p.refused("EOF", refusal(ask(thief, keyapi.Survey, tbls.PublicKey{})))
		must(ask(p.call(1), keyapi.Survey, tbls.PublicKey{}))
	})
}

func TestOnlyTheHotKeyMayAskForAStepThatSignsOrStores(t *testing.T) {
	inWorld(t, func(p *pool) {
		reads := []string{
			keyapi.Survey.Name, keyapi.Show.Name, keyapi.ListNodes.Name, keyapi.ShowSwitch.Name, keyapi.FinalWord.Name,
			keyapi.ListPeerStats.Name, keyapi.ShowCondition.Name, keyapi.ListSuspects.Name, keyapi.Glance.Name,
			keyapi.ListCeremonies.Name, keyapi.ShowIzarKey.Name, keyapi.JoinCeremony.Name, keyapi.FetchTable.Name,
			keyapi.FetchTableFrom.Name, keyapi.TakeProbe.Name, keyapi.CheckSeat.Name, keyapi.FetchSeat.Name,
		}
		for _, step := range keyapi.Steps() {
			for _, key := range []ed25519.PrivateKey{manifest.ReaderKey(p.State.Pool), p.op[2].identity} {
				c := p.callAs(key, 1)
				_, _ = c.Write(requestOf(step.Name))
				if _, err := c.Read(make([]byte, 1)); (err == nil) != slices.Contains(reads, step.Name) {
					p.Errorf("a reader that asks for %q gets the error %v", step.Name, err)
				}
				p.ok(c.Close())
			}
		}
	})
}

// requestOf returns a request with no questions.
func requestOf(step string) []byte {
	request := keyapi.RequestFormat.Encode(&keyapi.Request{Step: step})
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(request))), request...)
}

func TestAnExitTakesTheGuardiansMandateForThatKey(t *testing.T) {
	inWorld(t, func(p *pool) {
		leaving, staying := p.finalisesAtOnce().create(1, 2, 3, 4), p.create(1, 2, 3, 4)
		c := p.call(1)
		forged := p.Exit(p.State.Validator(staying.ValidatorID).Named())
		forged.Signatures = nil
		forged.Sign(p.HotKey)
		p.refused("quorum", refusal(ask(c, keyapi.ShowExits, *forged)))
		must(ask(c, keyapi.ShowExits, *p.Exit(p.State.Validator(leaving.ValidatorID).Named())))
		must(ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: leaving.PublicKey}))
		p.refused("takes a mandate", refusal(ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: staying.PublicKey})))
		p.op[1].poll()
		p.refused("its index is", refusal(ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: leaving.PublicKey})))
	})
}

func TestAnExitsMandateCountsOnlyWithinItsLimits(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.create(1, 2, 3, 4)
		for why, spoil := range map[string]func(*mandate.Exit){
			"expired":         func(e *mandate.Exit) { e.Until = mandate.MomentOf(time.Now().Add(-time.Second)) },
			"another hot key": func(e *mandate.Exit) { e.HotKey = mandate.Ed25519(manifest.KeyOf(newKey())) },
		} {
			order := p.Exit(p.State.Validator(d.ValidatorID).Named()).Order
			spoil(order.Exit)
			c := p.call(1)
			p.refused(why, refusal(ask(c, keyapi.ShowExits, *p.Mandate(order))))
			p.refused("takes a mandate", refusal(ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: d.PublicKey})))
		}
	})
}

func TestAMemberWithAnOldReadingObeysNoReplacedGuardian(t *testing.T) {
	inWorld(t, func(p *pool) {
		named := p.State.Validator(p.create(1, 2, 3, 4).ValidatorID).Named()
		stolenExit := p.Exit(named)
		p.setNodes(func(n *node) { n.stalled, n.headedAt = p.epoch()-2, p.epoch() }, 1)
		p.nextEpoch()
		guardian := newKey()
		p.order(mandate.Order{Guardian: mandate.GuardianOf(manifest.Guardian{Threshold: 1, Keys: []manifest.Key{manifest.KeyOf(guardian)}})})
		p.write(poolstate.Entry{Confirm: new(p.State.LastMandate)}, p.HotKey)
		p.Guardian = []ed25519.PrivateKey{guardian}
		p.refused("quorum", refusal(ask(p.call(2), keyapi.ShowExits, *stolenExit)))
		p.refused("quorum", refusal(ask(p.call(2), keyapi.ShowExits, *p.Exit(named)))) // the change is not final
		p.until(p.epoch() + 3)
		p.refused("head is of epoch", refusal(ask(p.call(1), keyapi.ShowExits, *stolenExit)))
		must(ask(p.call(2), keyapi.ShowExits, *p.Exit(named)))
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
	return p.callThrough(manifest.ReaderKey(p.State.Pool), 1, func(conn net.Conn) net.Conn { return fromHost{conn, host} })
}

func TestAFloodOfReadersCrowdsOutOnlyItsOwnHosts(t *testing.T) {
	inWorld(t, func(p *pool) {
		owner := p.readFrom(1)
		first := p.readFrom(2)
		for i := range byte(100) {
			p.readFrom(2 + i%8)
		}
		synctest.Wait()
		must(ask(owner, keyapi.ListNodes, keyapi.None{}))
		if _, err := ask(first, keyapi.ListNodes, keyapi.None{}); err == nil {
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
		must(ask(owner, keyapi.ListNodes, keyapi.None{}))
	})
}

// Each operator of a pool may call, and a pool can make up any number of them.
func TestRequestsThatNeverEndHoldLittleMemoryTogether(t *testing.T) {
	const size, callsEach = 2 << 20, 15
	inWorld(t, func(p *pool) {
		honest := p.callAs(p.op[5].identity, 1)
		unfinished := append(binary.BigEndian.AppendUint32(nil, size+1), make([]byte, size)...)
		var calls []*call
		for _, liar := range []id{2, 3, 4} {
			for range callsEach {
				c := p.callAs(p.op[liar].identity, 1)
				p.ok(c.err)
				_, _ = c.Write(unfinished)
				calls = append(calls, c)
			}
		}
		synctest.Wait()
		must(ask(honest, keyapi.ListNodes, keyapi.None{}))
		held := 0
		for _, c := range calls {
			if _, err := c.Write([]byte{0}); err == nil {
				held += size
			}
		}
		if held > 32<<20 {
			p.Errorf("the operator holds %d MiB of requests", held>>20)
		}
	})
}
