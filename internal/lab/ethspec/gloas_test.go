package ethspec

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func gloasFile(t *testing.T, name string) []byte {
	text, err := os.ReadFile(filepath.Join(vectors.Dir(t, "gloas"), name))
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func fromJSON[T any](t *testing.T, text []byte) (value T) {
	if err := json.Unmarshal(text, &value); err != nil {
		t.Fatal(err)
	}
	return value
}

func fromSSZ[T any, P interface {
	*T
	UnmarshalSSZ([]byte) error
}](t *testing.T, encoded []byte) P {
	value := P(new(T))
	if err := value.UnmarshalSSZ(encoded); err != nil {
		t.Fatal(err)
	}
	return value
}

func TestGloasRootsAreThoseOfAnotherClient(t *testing.T) {
	formulas := map[string]func([]byte) duty.Root{
		"BeaconBlock": func(b []byte) duty.Root {
			return RootOf(fromSSZ[gloas.BeaconBlock](t, b))
		},
		"ExecutionPayloadEnvelope": func(b []byte) duty.Root {
			return RootOf(fromSSZ[gloas.ExecutionPayloadEnvelope](t, b))
		},
		"ExecutionPayloadBid": func(b []byte) duty.Root {
			return bidRoot(fromSSZ[gloas.ExecutionPayloadBid](t, b))
		},
		"BuilderRequestAuth": func(b []byte) duty.Root {
			return authRoot(fromSSZ[gloas.BuilderRequestAuth](t, b))
		},
		"AggregateAndProof": func(b []byte) duty.Root {
			return gloasAggregateRoot(fromSSZ[electra.AggregateAndProof](t, b))
		},
		"PayloadAttestationData": func(b []byte) duty.Root {
			return payloadDataRoot(fromSSZ[gloas.PayloadAttestationData](t, b))
		},
		"ProposerPreferences": func(b []byte) duty.Root {
			return preferencesRoot(fromSSZ[gloas.ProposerPreferences](t, b))
		},
	}
	samples := fromJSON[map[string]struct{ SSZ, Root string }](t, gloasFile(t, "roots.json"))
	if len(samples) != len(formulas) {
		t.Fatalf("there are %d samples for %d formulas", len(samples), len(formulas))
	}
	for name, formula := range formulas {
		encoded, err := hex.DecodeString(samples[name].SSZ)
		if err != nil {
			t.Fatal(err)
		}
		if got := formula(encoded); got.String() != "0x"+samples[name].Root {
			t.Errorf("%s has the root %v, not %s", name, got, samples[name].Root)
		}
	}
}

func TestWhatARealNodeAcceptedUnderGloasIsValid(t *testing.T) {
	genesis := fromJSON[struct {
		Data struct {
			Root duty.Root `json:"genesis_validators_root"`
		}
	}](t, gloasFile(t, "signed/genesis.json"))
	n := Network{
		ValidatorsRoot: genesis.Data.Root,
		SlotsPerEpoch:  32,
		Forks:          []Fork{{"fulu", duty.Version{0x20, 0, 0, 0x95}, 0}, {Gloas, duty.Version{0x20, 0, 0, 0x96}, 2}},
	}
	samples := fromJSON[[]struct {
		File        string
		Kind        Kind
		Pubkey      tbls.PublicKey
		Signature   tbls.Signature
		SigningRoot duty.Root `json:"signing_root"`
	}](t, gloasFile(t, "signed/expected_roots.json"))
	if len(samples) == 0 {
		t.Fatal("there is no sample")
	}
	for _, sample := range samples {
		body := gloasFile(t, "signed/"+sample.File)
		var root duty.Root
		if strings.HasSuffix(sample.File, ".json") {
			root = n.Slashable(fromJSON[[]struct{ Data duty.Attestation }](t, body)[0].Data)
		} else {
			list, err := ListFromSSZ(sample.Kind, body)
			if err != nil {
				t.Fatal(err)
			}
			e, err := n.Read(sample.Kind, list[0])
			if err != nil {
				t.Fatal(err)
			}
			root = e.Root
		}
		if root != sample.SigningRoot || !(Claim{Key: sample.Pubkey, Root: root, Signature: sample.Signature}).True() {
			t.Errorf("%s has the signing root %v, not %v", sample.File, root, sample.SigningRoot)
		}
	}
}
