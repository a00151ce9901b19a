package faults

import (
	"crypto/sha256"
	"time"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// Tap passes the attestation and block partials of each frame to keep, before the operator sees the frame.
func Tap(open Opener, keep func(...record.Partial)) Opener {
	return func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) { return open(cfg, tap{handler, keep}) }
}

type tap struct {
	p2p.Handler
	keep func(...record.Partial)
}

func (t tap) Frame(from p2p.ID, frame []byte) { t.frameAt(from, frame, time.Now()) }

func (t tap) frameAt(from p2p.ID, frame []byte, at time.Time) {
	if partials := partialsIn(from, frame, at); len(partials) > 0 {
		t.keep(partials...)
	}
	t.Handler.Frame(from, frame)
}

// TapSent passes the attestation and block partials of each frame that the operator sends to keep, before the frame
// leaves. In those partials AtMS is that moment, and To is set.
func TapSent(open Opener, self uint32, keep func(...record.Partial)) Opener {
	return beforeSending(open, func(to p2p.ID, frame []byte) {
		partials := partialsIn(p2p.ID(self), frame, time.Now())
		for i := range partials {
			partials[i].To = uint32(to)
		}
		if len(partials) > 0 {
			keep(partials...)
		}
	})
}

// TapUses passes the leanXMSS partials of every kind of duty to keep, before they leave. So it sees also those that
// nobody receives.
func TapUses(open Opener, self uint32, keep func(...record.Use)) Opener {
	return beforeSending(open, func(_ p2p.ID, frame []byte) {
		decoded, _, err := wire.Decode(frame)
		leaves, ok := decoded.(*wire.LeafPartials)
		if err != nil || !ok {
			return
		}
		uses := make([]record.Use, len(leaves.Partials))
		for i, p := range leaves.Partials {
			uses[i] = record.Use{
				AtMS: time.Now().UnixMilli(), From: self, Kind: leaves.Instance.Kind.String(), Slot: leaves.Instance.Slot,
				Validator: p.Validator, Leaf: p.Leaf, Root: p.Root, Randomizer: p.Randomizer[:], Partial: sha256.Sum256(p.Share),
				Release: buildinfo.Version(),
			}
		}
		keep(uses...)
	})
}

func beforeSending(open Opener, see func(to p2p.ID, frame []byte)) Opener {
	return func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
		links, err := open(cfg, handler)
		if err != nil {
			return nil, err
		}
		return sentTap{links, see}, nil
	}
}

type sentTap struct {
	p2p.Links
	see func(to p2p.ID, frame []byte)
}

func (t sentTap) Send(to p2p.ID, frame []byte) {
	t.see(to, frame)
	t.Links.Send(to, frame)
}

func partialsIn(from p2p.ID, frame []byte, at time.Time) []record.Partial {
	decoded, _, err := wire.Decode(frame)
	if leaves, ok := decoded.(*wire.LeafPartials); err == nil && ok {
		return leafPartialsIn(from, leaves, at)
	}
	partials, ok := decoded.(*wire.Partials)
	if err != nil || !ok {
		return nil
	}
	kind, recorded := record.KindOf(partials.Instance.Kind)
	if !recorded {
		return nil
	}
	lines := make([]record.Partial, len(partials.Signatures))
	for i := range partials.Signatures {
		signature := &partials.Signatures[i]
		lines[i] = record.Partial{AtMS: at.UnixMilli(), From: uint32(from), Kind: kind, Validator: signature.Validator, Message: partials.Message, Signature: signature.Point[:]}
	}
	return lines
}

func leafPartialsIn(from p2p.ID, frame *wire.LeafPartials, at time.Time) (lines []record.Partial) {
	kind, recorded := record.KindOf(frame.Instance.Kind)
	for _, p := range frame.Partials {
		if recorded {
			lines = append(lines, record.Partial{
				AtMS: at.UnixMilli(), From: uint32(from), Kind: kind, Validator: p.Validator, Message: frame.Message, Signature: p.Share,
			})
		}
	}
	return lines
}
