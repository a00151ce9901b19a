package vectors

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
)

// HezeSampleEpoch is the made-up epoch from which Heze holds in the samples. All else of their chain is mainnet's.
const HezeSampleEpoch = 506_000

// Sample is a random object of the executable specification. An envelope belongs to the block before it.
type Sample struct {
	Type              string
	SSZ               []byte
	Root, SigningRoot [32]byte
}

// SpecSamples returns a fork's samples.
func SpecSamples(t testing.TB, fork string) (samples []Sample) {
	t.Helper()
	var listed []map[string]any
	text, err := os.ReadFile(filepath.Join(Dir(t, "spec-samples"), fork+".json"))
	if err == nil {
		err = json.Unmarshal(text, &listed)
	}
	if err != nil || len(listed) == 0 {
		t.Fatalf("no samples of %s: %v", fork, err)
	}
	for _, one := range listed {
		bytesOf := func(key string) []byte {
			decoded, err := hex.DecodeString(one[key].(string))
			if err != nil {
				t.Fatal(err)
			}
			return decoded
		}
		samples = append(samples, Sample{one["type"].(string), bytesOf("ssz"), [32]byte(bytesOf("root")), [32]byte(bytesOf("signing_root"))})
	}
	return samples
}
