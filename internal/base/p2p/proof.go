package p2p

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Before TLS begins, the two sides prove their keys to each other with three signatures:
//
//	caller → callee   hello, nonce, knock
//	callee → caller   hello, verdict, nonce, answer
//	caller → callee   confirmation, and then TLS
//
// Between its hello and its nonce, a client puts a length in one byte, and so many bytes that the callee skips. Ours put none.
//
// The knock comes with the caller's first bytes, so a real caller never waits among strangers.
// An eavesdropper can repeat a knock, so a knock earns only a place to wait in: see knock.go.
// The answer and the confirmation cover the other side's nonce, and cannot be repeated.
// The proofs only decide who is worth any work. TLS alone authenticates the link.
type step byte

const (
	stepKnock        step = 1
	stepAnswer       step = 2
	stepConfirmation step = 3
)

// The verdict tells a caller whether its knock is admitted.
const turnedAway, admitted byte = 0, 1

const (
	nonceSize = 16
	// proofSize is that of a nonce and a signature, which follow the caller's hello and the callee's verdict.
	proofSize = nonceSize + ed25519.SignatureSize
)

var errTurnedAway = errors.New("the other side does not admit our key")

// proofs is one side of that exchange.
type proofs struct {
	conn       io.ReadWriter
	identity   ed25519.PrivateKey
	own, other hello  // before its knock, a caller knows only the other side's key
	nonces     []byte // the caller's, and then the callee's
}

// signed returns what a step's signature covers. The prefix keeps it apart from all else that an identity signs.
func (p *proofs) signed(s step, signer, verifier hello) []byte {
	return slices.Concat([]byte("splitkey link proof"), []byte{byte(s)}, signer.bytes(), verifier.key[:], p.nonces)
}

// prove writes a prefix, a nonce if the step has one, and our signature.
func (p *proofs) prove(s step, prefix ...byte) error {
	nonce := p.drawNonce(s)
	p.nonces = append(p.nonces, nonce...)
	_, err := p.conn.Write(slices.Concat(prefix, nonce, ed25519.Sign(p.identity, p.signed(s, p.own, p.other))))
	return err
}

// check reads the other side's part of a step, and verifies it with the key in that side's hello.
func (p *proofs) check(s step) error {
	if s == stepKnock && p.other.isClient() {
		if err := p.skipExtra(); err != nil {
			return err
		}
	}
	proof := make([]byte, proofSize)
	if s == stepConfirmation {
		proof = proof[nonceSize:]
	}
	if _, err := io.ReadFull(p.conn, proof); err != nil {
		return err
	}
	split := len(proof) - ed25519.SignatureSize
	p.nonces = append(p.nonces, proof[:split]...)
	if !ed25519.Verify(p.other.key[:], p.signed(s, p.other, p.own), proof[split:]) {
		return fmt.Errorf("%w: the other side does not hold the key that it names, or takes us for another operator",
			errRefused)
	}
	return nil
}

func (p *proofs) skipExtra() error {
	var length [1]byte
	if _, err := io.ReadFull(p.conn, length[:]); err != nil {
		return err
	}
	_, err := io.ReadFull(p.conn, make([]byte, length[0]))
	return err
}

// knock sends the caller's first bytes, and returns the callee's hello, which is not proven yet.
func (p *proofs) knock(callee ed25519.PublicKey) (_ hello, err error) {
	p.other.key = [ed25519.PublicKeySize]byte(callee)
	opening := p.own.bytes()
	if p.own.isClient() {
		opening = append(opening, 0)
	}
	if err := p.prove(stepKnock, opening...); err != nil {
		return hello{}, err
	}
	if p.other, err = readHello(p.conn, p.own.network); err == nil && !p.own.isClient() {
		err = p.other.checkLinks()
	}
	return p.other, err
}

// awaitAnswer returns nil once the callee has admitted us, and has proved its hello.
func (p *proofs) awaitAnswer() error {
	var verdict [1]byte
	if _, err := io.ReadFull(p.conn, verdict[:]); err != nil {
		return err
	}
	if verdict[0] != admitted {
		return errTurnedAway
	}
	return p.check(stepAnswer)
}

// answer admits a caller whose knock was good, and returns nil once that caller has proved its hello afresh.
func (p *proofs) answer() error {
	if err := p.prove(stepAnswer, admitted); err != nil {
		return err
	}
	return p.check(stepConfirmation)
}
