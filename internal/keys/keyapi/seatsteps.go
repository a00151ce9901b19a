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
	GenerationName `codec:"1,generation"` // whose secrets are to be proved
	Challenge      [32]byte               `codec:"2,challenge"` // random
}

// SeatProof has txmss.Keys.Prove for each kind of key.
type SeatProof struct {
	Masks    [32]byte `codec:"1,mask_proof"` // an HMAC of the challenge and the prover, under the mask keys that both seats have
	Coins    [32]byte `codec:"2,coin_proof"` // likewise
	Veils    [32]byte `codec:"3,veil_proof"` // likewise
	HasTable bool     `codec:"4,has_table"`  // the prover has read its whole table, and found it sound
}

// SeatSecrets is what one member can give to another.
type SeatSecrets struct {
	Certificate izarkey.Certificate `codec:"1,certificate"`         // of the key
	Possession  []byte              `codec:"2,proof_of_possession"` // or empty
	VRFSeed     vrf.Seed            `codec:"3,vrf_seed"`            // secret
	Masks       txmss.Keys          `codec:"4,mask_keys"`           // secret. Those that both seats have
	// These are empty unless the giver signs in that generation.
	Coins txmss.Keys `codec:"5,coin_keys"`
	Veils txmss.Keys `codec:"6,veil_keys"` // likewise
}
