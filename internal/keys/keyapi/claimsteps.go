package keyapi

import (
	"sync"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// SignClaim answers with a partial signature on ClaimMessage, for a key that the witnesses' log has imported.
// It takes the hot key. An operator on v0.3.0 hangs up.
var SignClaim = declare[SharingName, []byte]("sign-claim", maxEach)

// ClaimMessage returns what a validator signs to derive the key of its members' claim. The whole key and any threshold of
// shares give the same signature. The text is longer than a root, so the chain takes that signature for nothing.
var ClaimMessage = sync.OnceValue(func() *tbls.Digest {
	return tbls.Hash([]byte("splitkey: the members' claim of an imported key"))
})
