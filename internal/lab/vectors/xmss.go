package vectors

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

// Hex is bytes that a file gives as hex with no prefix.
type Hex []byte

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// XMSSFile is a file of leanXMSS vectors. Each file has only some of the fields.
type XMSSFile struct {
	PublicKeys            []Hex
	Signatures            []struct{ PublicKey, Message, Signature Hex }
	Registration, VRFRoot Hex
	VRFSlot               uint64
	VRFProof              []Hex
}

// XMSS returns the file of leanXMSS vectors that has this name.
func XMSS(t testing.TB, name string) (file XMSSFile) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(Dir(t, "xmss"), name+".json"))
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(text, &file); err != nil {
		t.Fatal(err)
	}
	return file
}
