package deposits

import "github.com/splitkey/splitkey/internal/base/tbls"

// KeysHere returns the keys whose first deposits are in this folder's own files. The store also has those of every
// folder that shares it, and one of these may be a thief's.
func (l *Ledger) KeysHere() (map[tbls.PublicKey]bool, error) {
	here := map[tbls.PublicKey]bool{}
	for _, file := range l.files {
		keys, err := KeysIn(file.path)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			here[key] = true
		}
	}
	return here, nil
}
