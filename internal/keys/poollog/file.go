package poollog

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// MandateFileFormat is that of a MandateFile.
var MandateFileFormat = codec.Define[MandateFile]("mandate file", 1) // of the old log: the note of a takeover. Only read

// MandateFile is a draft of the earlier release, or its note of a takeover.
type MandateFile struct {
	Mandates []Mandate `codec:"1,mandates"` // in their order
	Unknown  codec.Unknown
}

// LoadMandateFile reads a mandate file, and checks only that each mandate has one order.
func LoadMandateFile(path string) (*MandateFile, error) {
	file, err := manifest.Load(path, MandateFileFormat)
	if err != nil {
		return nil, err
	}
	for i := range file.Mandates {
		if err := file.Mandates[i].checkShape(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return file, nil
}

// Text returns the text form, which manifest.Save writes.
func (f MandateFile) Text() []byte { return MandateFileFormat.EncodeText(&f) }
