package tunnel

import (
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// A tunnel begins with a signed Diffie-Hellman exchange:
//
//	caller → callee   opening:    the tunnel's id, an X25519 key, a signature
//	callee → caller   acceptance: the tunnel's id, an X25519 key, a signature that covers the opening too
//
// The caller sends its opening through every forwarder, and takes the first acceptance.
const (
	exchangeKeySize = 32
	greetingSize    = headerSize + exchangeKeySize + ed25519.SignatureSize // of an opening or an acceptance
)

// signedPart returns what a greeting's signature covers. An opening answers nothing.
func signedPart(signer Party, verifier Key, greeting, answered []byte) []byte {
	process := binary.BigEndian.AppendUint64(nil, signer.Process)
	unsigned := greeting[:headerSize+exchangeKeySize]
	return slices.Concat([]byte("splitkey tunnel"), signer.Key[:], process, verifier[:], unsigned, answered)
}

// greet returns a signed opening or acceptance, and the secret of the X25519 key in it.
func (e *Endpoint) greet(kind byte, tunnel name, answered []byte) ([]byte, *ecdh.PrivateKey) {
	secret, _ := ecdh.X25519().GenerateKey(rand.Reader) // never fails
	greeting := slices.Concat([]byte{kind}, tunnel.id[:], secret.PublicKey().Bytes())
	signature := ed25519.Sign(e.Identity, signedPart(e.self, tunnel.other, greeting, answered))
	return append(greeting, signature...), secret
}

func (e *Endpoint) isSigned(from Party, greeting, answered []byte) bool {
	if len(greeting) != greetingSize {
		return false
	}
	signature := greeting[headerSize+exchangeKeySize:]
	return ed25519.Verify(from.Key[:], signedPart(from, e.self.Key, greeting, answered), signature)
}

func sharedSecret(own *ecdh.PrivateKey, greeting []byte) ([]byte, error) {
	other, err := ecdh.X25519().NewPublicKey(greeting[headerSize : headerSize+exchangeKeySize])
	if err != nil {
		return nil, err
	}
	return own.ECDH(other)
}

// dial is one attempt to open a tunnel. The Endpoint's mutex guards conn and arrivedAt.
type dial struct {
	endpoint *Endpoint
	name     name
	opening  []byte
	secret   *ecdh.PrivateKey
	changed  chan struct{}
	conn     *Conn

	arrivedAt []Key // the forwarders to ask again
}

func newDial(e *Endpoint, to Key) *dial {
	d := &dial{endpoint: e, name: name{other: to}, changed: make(chan struct{}, 1)}
	_, _ = rand.Read(d.name.id[:]) // never fails
	d.opening, d.secret = e.greet(kindOpening, d.name, nil)
	return d
}

func (d *dial) wake() { wait.Signal(d.changed) }

// run returns nil once the dial has its Conn.
func (d *dial) run(ctx context.Context, mayGiveUp func() bool) error {
	e := d.endpoint
	again := time.NewTicker(e.Timeout / 2)
	defer again.Stop()
	asked := map[Key]bool{}
	for {
		e.mu.Lock()
		opened := d.conn != nil
		for _, forwarder := range d.arrivedAt {
			delete(asked, forwarder)
		}
		d.arrivedAt = nil
		e.mu.Unlock()
		if opened {
			return nil
		}
		lastChance := mayGiveUp()
		failure := d.ask(asked)
		if lastChance && !errors.Is(failure, errNoAnswer) {
			return failure
		}
		select {
		case <-d.changed:
		case <-again.C:
			clear(asked)
		case <-ctx.Done():
			return failure
		case <-e.closed:
			return net.ErrClosed
		}
	}
}

// ask sends the opening to the forwarders that may have the callee, and have not been asked. It returns what we still lack.
func (d *dial) ask(asked map[Key]bool) error {
	carrier := d.endpoint.Carrier
	forwarders := carrier.Relays(d.name.other)
	if len(forwarders) == 0 {
		return errNoForwarders
	}
	failure := errAbsent
	for _, forwarder := range forwarders {
		if carrier.Lacks(forwarder, d.name.other) {
			continue
		}
		failure = errNoAnswer
		if !asked[forwarder] {
			asked[forwarder] = true
			carrier.Send(forwarder, Party{Key: d.name.other}, d.opening)
		}
	}
	return failure
}

func (e *Endpoint) completeDial(forwarder Key, from Party, tunnel name, acceptance []byte) {
	e.mu.Lock()
	d := e.dials[tunnel]
	awaited := d != nil && d.conn == nil
	e.mu.Unlock()
	if !awaited || !e.allow(forwarder, from.Key, kindAcceptance) || !e.isSigned(from, acceptance, d.opening) {
		return
	}
	shared, err := sharedSecret(d.secret, acceptance)
	if err != nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.dials[tunnel] == d && d.conn == nil {
		d.conn = newConn(e, from, tunnel.id, newSeal(shared, kindOpening), newSeal(shared, kindAcceptance))
		e.tunnels[tunnel] = d.conn
		d.wake()
	}
}

// answerOpening answers through the forwarder that brought the opening, however many others have brought it before.
func (e *Endpoint) answerOpening(forwarder Key, from Party, tunnel name, opening []byte) {
	if e.Knows == nil || !e.allow(forwarder, e.allowanceOf(from.Key), kindOpening) {
		return
	}
	e.mu.Lock()
	c := e.tunnels[tunnel]
	e.mu.Unlock()
	if c == nil {
		c = e.accept(from, tunnel, opening)
	}
	if c != nil && c.acceptance != nil {
		e.Carrier.Send(forwarder, c.other, c.acceptance)
	}
}

// accept returns the tunnel that an opening asks for, or nil if the opening is forged.
func (e *Endpoint) accept(from Party, tunnel name, opening []byte) *Conn {
	if !e.isSigned(from, opening, nil) {
		return nil
	}
	acceptance, secret := e.greet(kindAcceptance, tunnel, opening)
	shared, err := sharedSecret(secret, opening)
	if err != nil {
		return nil
	}
	allowance := e.allowanceOf(from.Key)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.tunnels[tunnel] == nil { // another forwarder's copy of the opening may have overtaken this one
		c := newConn(e, from, tunnel.id, newSeal(shared, kindAcceptance), newSeal(shared, kindOpening))
		c.acceptance = acceptance
		c.allowance = allowance
		c.unconfirmed = true
		e.tunnels[tunnel] = c
		time.AfterFunc(c.giveUpTime(), c.abortIfUnconfirmed)
	}
	return e.tunnels[tunnel]
}
