package keyapi

import (
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
)

// The steps by which the members of a leanXMSS key keep each other whole. Only a member of the key may ask.
var (
	// CheckSeat has a member prove that it can sign. The question also tells it that the validator has such a key.
	CheckSeat = declare[SeatChallenge, SeatProof]("check-seat", maxEach)
	// FetchSeat answers with the secrets that the callee has in common with the caller's seat. It takes ML-KEM.
	FetchSeat = declare[GenerationName, SeatSecrets]("fetch-seat", maxEach)
)

// SeatChallenge asks about one generation.
type SeatChallenge struct {
	GenerationName `codec:"1,generation"`
	Challenge      [32]byte `codec:"2,challenge"`
}

// SeatProof has txmss.Keys.Prove for each kind of key.
type SeatProof struct {
	Masks    [32]byte `codec:"1,mask_proof"`
	Coins    [32]byte `codec:"2,coin_proof"`
	Veils    [32]byte `codec:"3,veil_proof"`
	HasTable bool     `codec:"4,has_table"`
}

// SeatSecrets is what one member can give to another.
type SeatSecrets struct {
	Certificate izarkey.Certificate `codec:"1,certificate"`
	Possession  []byte              `codec:"2,proof_of_possession"`
	VRFSeed     vrf.Seed            `codec:"3,vrf_seed"`
	Masks       txmss.Keys          `codec:"4,mask_keys"`
	// These are empty unless the giver signs in that generation.
	Coins txmss.Keys `codec:"5,coin_keys"`
	Veils txmss.Keys `codec:"6,veil_keys"`
}
