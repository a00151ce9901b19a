package ethspec

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func load[T any](t testing.TB, name string) (value T) {
	text, err := os.ReadFile(filepath.Join(vectors.Recording(), name))
	if err == nil {
		err = json.Unmarshal(text, &value)
	}
	if err != nil {
		t.Fatal(err)
	}
	return value
}

var captured = map[Kind]string{
	SyncMessage:  "POST_eth_v1_beacon_pool_sync_committees.json",
	Aggregate:    "POST_eth_v2_validator_aggregate_and_proofs.json",
	Contribution: "POST_eth_v1_validator_contribution_and_proofs.json",
}

func request(t testing.TB, k Kind) []byte {
	return load[struct{ Req []json.RawMessage }](t, filepath.Join("exchanges", captured[k])).Req[0]
}

func TestWhatARealNodeAcceptedIsValid(t *testing.T) {
	n := Network{SlotsPerEpoch: 32, Forks: []Fork{{Version: duty.Version{0x20, 0, 0, 0x95}}}}
	n.ValidatorsRoot = load[struct {
		Data struct {
			Root duty.Root `json:"genesis_validators_root"`
		}
	}](t, "genesis.json").Data.Root
	validators := load[struct {
		Data []struct {
			Validator struct{ Pubkey tbls.PublicKey }
		}
	}](t, "validators.json").Data
	keyOf := func(v duty.ValidatorIndex) tbls.PublicKey { return validators[v].Validator.Pubkey }

	for kind := range captured {
		e, err := n.Read(kind, request(t, kind))
		if err != nil {
			t.Fatal(err)
		}
		claims := []Claim{{Key: keyOf(e.Validator), Root: e.Root, Signature: e.Signature}}
		if kind != SyncMessage {
			claims = append(claims, Claim{Key: keyOf(e.Validator), Root: n.Selection(kind, e.Slot, e.Committee), Signature: e.Proof})
			if !Selected(e.Proof, e.Sum.Length) {
				t.Errorf("the %s's sender was not selected", kind)
			}
		}
		if kind == Contribution {
			var members []Member
			for position, v := range load[struct {
				Data struct{ Validators []json.Number }
			}](t, "sync_committee.json").Data.Validators[:SyncSubnetSize] {
				index, _ := v.Int64()
				members = append(members, Member{position, duty.ValidatorIndex(index)})
			}
			claims = append(claims, SumClaims{}.Of(e, members, keyOf))
		}
		forged := Claim{Key: keyOf(0), Root: e.Root, Signature: e.Signature}
		for claim, valid := range Verify(append(claims, forged), 2) {
			if valid == (claim == forged) {
				t.Errorf("%s: %+v is %v", kind, claim, valid)
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(`{"message":{"aggregate":null,"contribution":null},"signature":"0x"}`))
	f.Add([]byte(`null`))
	f.Fuzz(func(_ *testing.T, signed []byte) {
		kinds := []Kind{
			SyncMessage, Aggregate, Contribution, Registration, PayloadAttestation, Preferences, BuilderAuth,
		}
		for _, kind := range kinds {
			_, _ = Network{SlotsPerEpoch: 1, Forks: Schedule(0)}.Read(kind, signed)
		}
	})
}
