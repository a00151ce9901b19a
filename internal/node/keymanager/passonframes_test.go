package keymanager

import (
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// FramePassingOn lets a test play a Byzantine member.
func FramePassingOn(r keyapi.HandoverRequest, handovers ...manifest.Handover) []byte {
	return MessageFormat.Append([]byte{Tag}, &message{PassedOn: []passedOn{{Request: r, Handovers: handovers}}})
}
