package keymanager

import (
	"bytes"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

// denseMessage is a message of under 64 KiB, whose certificate has 64,000 empty receipts.
func denseMessage() []byte {
	const receiptsField, emptyBytes = "\x02", "\x40"
	oneReceipt := []manifest.Signature{{}}
	honest := MessageFormat.Encode(&message{Certificates: []*manifest.Certificate{{Receipts: oneReceipt}}})
	dense := codec.Marshal(slices.Repeat([]codec.Raw{codec.Raw(emptyBytes)}, 64_000))
	return bytes.Replace(honest, []byte(receiptsField+string(codec.Marshal(oneReceipt))), []byte(receiptsField+string(dense)), 1)
}

func TestEmptyReceiptsAreRefusedBeforeTheyTakeMemory(t *testing.T) {
	dense := denseMessage()
	if _, err := MessageFormat.Decode(dense); err == nil || len(dense) < 64_000 {
		t.Fatalf("%d bytes were read with the error %v", len(dense), err)
	}
	if used := allocation.Of(func() { _, _ = MessageFormat.Decode(dense) }); used > uint64(len(dense)) {
		t.Errorf("%d bytes made it allocate %d", len(dense), used)
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(MessageFormat.Encode(new(samples.Fill[message]())))
	f.Add(denseMessage())
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = MessageFormat.Decode(data) })
	})
}
