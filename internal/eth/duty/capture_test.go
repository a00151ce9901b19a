package duty

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/electra"
	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func noError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func captured(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(vectors.Recording(), name))
	noError(t, err)
	return data
}

// answer returns the data of a captured answer of the Beacon API.
func answer[T any](t *testing.T, name string) T {
	t.Helper()
	var body struct{ Data T }
	noError(t, json.Unmarshal(captured(t, name), &body))
	return body.Data
}

// capturedMessages returns what was signed for a real block, by the names that expected_roots.json uses.
func capturedMessages(t *testing.T, c *Chain, file string) map[string]Message {
	var signed electra.SignedBeaconBlock
	noError(t, signed.UnmarshalSSZ(captured(t, strings.Replace(file, ".json", ".ssz", 1))))
	built, err := NewBlock(&fulu.BlockContents{Block: signed.Message})
	noError(t, err)
	block, err := ParseBody(KindProposal, built.Bytes())
	noError(t, err)

	header := answer[struct{ Header struct{ Message Header } }](t, strings.Replace(file, "signed_block", "header", 1)).Header.Message
	if block.Message() != header {
		t.Errorf("the block's header is %+v, and the node's %+v", block.Message(), header)
	}
	body := answer[struct {
		Message struct {
			Body struct{ Attestations []struct{ Data Attestation } }
		}
	}](t, file).Message.Body
	return map[string]Message{
		"block": header, "randao": RandaoReveal{c.EpochOf(header.Slot)}, "attestation": body.Attestations[0].Data,
		"sync_aggregate": SyncMessage{header.Slot - 1, header.ParentRoot},
	}
}

func capturedChain(t *testing.T) (c *Chain, keys []tbls.PublicKey) {
	c = &Chain{
		SlotsPerEpoch: 32,
		GenesisForkVersion: answer[struct {
			Version Version `json:"current_version"`
		}](t, "fork.json").Version,
		GenesisValidatorsRoot: answer[struct {
			Root Root `json:"genesis_validators_root"`
		}](t, "genesis.json").Root,
	}
	registry := answer[[]struct {
		Validator struct{ Pubkey tbls.PublicKey }
	}](t, "validators.json")
	for _, v := range registry {
		keys = append(keys, v.Validator.Pubkey)
	}
	return c, keys
}

func TestRootsAndSignaturesOfARealChain(t *testing.T) {
	c, keys := capturedChain(t)
	var expected []struct {
		File, Kind  string
		Domain      Root
		ObjectRoot  Root `json:"object_root"`
		SigningRoot Root `json:"signing_root"`
		Signature   tbls.Signature
		Validators  []int
	}
	noError(t, json.Unmarshal(captured(t, "expected_roots.json"), &expected))

	checked := map[Kind]bool{}
	for _, want := range expected {
		if !strings.HasPrefix(want.File, "signed_block") {
			continue
		}
		m := capturedMessages(t, c, want.File)[want.Kind]
		checked[m.Kind()] = true
		root := c.SigningRoot(m)
		if c.domain(m.Kind(), m.SignedIn(c)) != want.Domain || m.Root() != want.ObjectRoot || root != want.SigningRoot {
			t.Errorf("%s of %s: domain %v, root %v, signing root %v", want.Kind, want.File, c.domain(m.Kind(), m.SignedIn(c)), m.Root(), root)
		}
		// A block holds the sum of its attesters' signatures, which the sum of their keys verifies.
		var signers blst.P1
		for _, index := range want.Validators {
			signers.AddAssign(new(blst.P1Affine).Uncompress(keys[index][:]))
		}
		if !tbls.Verify(tbls.PublicKey(signers.Compress()), tbls.Hash(root[:]), want.Signature) {
			t.Errorf("%s of %s: the real signature does not verify", want.Kind, want.File)
		}
	}
	if len(checked) != 4 {
		t.Errorf("only %v were checked", checked)
	}
}
