package folder

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// Only the whole key derives the address of its claim, and the status has no keystore. So an import and a stop note that
// address. The status asks the chain about it, and no decision rests on the note.

var openClaimsFormat = codec.Define[openClaims]("open claims", 1) // in `pool.db`

type openClaims struct {
	Claims  []ClaimAddress `codec:"1,claims"` // of the keys that an import or a stop has been given. The status asks the chain about them
	Unknown codec.Unknown
}

// ClaimAddress says where a validator's claim lies.
type ClaimAddress struct {
	PublicKey tbls.PublicKey `codec:"1,pubkey"`  // the validator's
	Address   duty.Address   `codec:"2,address"` // of its claim, which only the whole key derives
}

// OpenClaims returns the claims that a command may have left held, for a key that the pool does not sign for.
func (f *Folder) OpenClaims() ([]ClaimAddress, error) {
	stored, err := store.Document(f.Store, openClaimsFormat)
	if stored == nil {
		return nil, err
	}
	return stored.Claims, nil
}

// NoteOpenClaims adds some claims, and drops those of the earlier ones whose keys are settled.
func (f *Folder) NoteOpenClaims(added []ClaimAddress, isSettled func(tbls.PublicKey) bool) error {
	noted, err := f.OpenClaims()
	if err != nil {
		return err
	}
	isAdded := setOf(added)
	noted = slices.DeleteFunc(noted, func(c ClaimAddress) bool { return isAdded[c] || isSettled(c.PublicKey) })
	return store.SaveDocument(f.Store, openClaimsFormat, &openClaims{Claims: append(noted, added...)})
}
