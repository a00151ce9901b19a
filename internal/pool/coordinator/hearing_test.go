package coordinator

import "github.com/splitkey/splitkey/internal/keys/manifest"

// Hearing lets a test forge one.
type Hearing = hearing

// HearingFormat is that of a Hearing.
var HearingFormat = hearingFormat

// HearingFile is where a folder keeps its Hearing.
const HearingFile = hearingFile

// SignHearing does what a thief of the hot key can.
func (p *Pool) SignHearing(takeover manifest.Digest) *Hearing {
	h := Hearing{Takeover: takeover}
	h.Signature = manifest.Sign(p.key, manifest.SignedDigest(hearingFormat, h))
	return &h
}
