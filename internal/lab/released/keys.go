package released

import (
	_ "embed"
	"encoding/json"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/vault"
)

// Deriving the keys of the same stored vaults took three quarters of their tests' time. So a test looks each one up here.
//
//go:embed testdata/keys.json
var keysFile []byte

var (
	realStretch = vault.Stretch
	storedKeys  map[string][]byte // by keyName
)

func keyName(password []byte, salt [16]byte, cost vault.Cost) string {
	return fmt.Sprintf("%x %v %s", salt, cost, password)
}

func init() {
	if err := json.Unmarshal(keysFile, &storedKeys); err != nil {
		panic(err)
	}
	vault.Stretch = func(password []byte, salt [16]byte, cost vault.Cost) []byte {
		if key, has := storedKeys[keyName(password, salt, cost)]; has {
			return key
		}
		return realStretch(password, salt, cost)
	}
}
