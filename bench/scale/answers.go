package main

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file has the crowd answer as operators do that are well.

// Frame implements p2p.Handler. The crowd has no links.
func (*crowd) Frame(p2p.ID, []byte) {}

// Linked implements p2p.Handler.
func (*crowd) Linked(p2p.ID) {}

// Greeting implements relay.Notes. Nobody moves.
func (*crowd) Greeting() []byte { return nil }

// Hear implements relay.Notes.
func (*crowd) Hear([]byte) []byte { return nil }

// Admits implements p2p.ClientHandler.
func (*crowd) Admits(ed25519.PublicKey) bool { return true }

// Serve implements p2p.ClientHandler.
func (c *crowd) Serve(secured *tls.Conn, _ ed25519.PublicKey) {
	conn := &keyapi.Conn{Conn: secured}
	for {
		if r, err := conn.Next(time.Hour); err != nil || c.answer(conn, r) != nil {
			return
		}
	}
}

func (c *crowd) answer(conn *keyapi.Conn, r keyapi.Request) error {
	switch r.Step {
	case keyapi.Greet.Name:
		return always(keyapi.Greet, conn, r, keyapi.Welcome{Version: keyapi.Version, Release: buildinfo.Version()})
	case keyapi.ReadLog.Name:
		return always(keyapi.ReadLog, conn, r, c.read())
	case keyapi.ShowCondition.Name:
		return always(keyapi.ShowCondition, conn, r, keyapi.Condition{})
	case keyapi.ListNodes.Name:
		return always(keyapi.ListNodes, conn, r, []keyapi.BeaconNode{{Client: "prysm"}})
	case keyapi.CheckLink.Name:
		return always(keyapi.CheckLink, conn, r, keyapi.None{})
	case keyapi.Survey.Name:
		return keyapi.Survey.Serve(conn, r, keyapi.InTurn(c.holding))
	case keyapi.Glance.Name:
		return keyapi.Glance.Serve(conn, r, keyapi.InTurn(func(marks []byte) (keyapi.Glimpse, error) {
			usual, err := c.holding(c.keys[0])
			return keyapi.NewGlimpse(marks, func(keyapi.Mark) *keyapi.Holding { return &usual }), err
		}))
	case keyapi.Show.Name:
		return keyapi.Show.Serve(conn, r, keyapi.InTurn(c.certificate))
	}
	return errors.New("the crowd deals nothing")
}

func always[Q, A any](step keyapi.Step[Q, A], conn *keyapi.Conn, r keyapi.Request, answer A) error {
	return step.Serve(conn, r, keyapi.InTurn(func(Q) (A, error) { return answer, nil }))
}

func (c *crowd) holding(key tbls.PublicKey) (keyapi.Holding, error) {
	sharing := c.sharings[c.byKey[key]:][:1]
	return keyapi.Holding{Shares: sharing, Certified: sharing, Newest: sharing[0]}, nil
}

func (c *crowd) certificate(name keyapi.SharingName) (keyapi.Shown, error) {
	certificate := &manifest.Certificate{Sharing: *c.sharing(c.byKey[name.PublicKey])}
	for _, member := range certificate.Members {
		certificate.Receipts = append(certificate.Receipts, manifest.Sign(c.identities[member.ID], name.Digest))
	}
	return keyapi.Shown{Certificate: certificate}, nil
}
