package duty

import (
	"bytes"
	"testing"
	"testing/quick"
)

func TestAnAttestationsRootAndBytesAreTheLibrarys(t *testing.T) {
	same := func(a Attestation) bool {
		return a.Root() == must(a.spec().HashTreeRoot()) && bytes.Equal(a.Bytes(), must(a.spec().MarshalSSZ()))
	}
	if err := quick.Check(same, nil); err != nil {
		t.Error(err)
	}
}
