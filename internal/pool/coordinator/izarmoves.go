package coordinator

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
)

// readIzarKeys lets the planner choose only moves that the leanXMSS keys can follow.
func (c *command) readIzarKeys() {
	keys, _ := izarkeys.Load(c.folder.Path("")) // a damaged file must not keep a dead member seated, and the members check too
	c.izarCertificates = map[tbls.PublicKey]*izarkey.Certificate{}
	for i := range keys {
		c.izarCertificates[keys[i].Validator()] = &keys[i].Certificate
	}
}
