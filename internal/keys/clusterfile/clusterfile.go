package clusterfile

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

var clusterFormat = codec.Define[ClusterFile]("cluster file", 1)

// ClusterFile is a pool's public file: who holds each of its validators, as the members and the pool have signed it.
type ClusterFile struct {
	Definition PoolDefinition   `codec:"1,pool_definition"`
	Operators  []OperatorRecord `codec:"2,operators"`
	Validators []*Certificate   `codec:"3,validators"`
	Signature  Signature        `codec:"4,signature,unsigned"`
	Unknown    codec.Unknown
	Original   codec.Original
}

// Sign gives the file the pool's signature.
func (c *ClusterFile) Sign(key ed25519.PrivateKey) {
	c.Original = "" // a new signature is on this build's version
	c.Signature = Sign(key, c.digest())
}

func (c ClusterFile) digest() Digest { return SignedDigest(clusterFormat, c) }

// Signed reports whether the file is as the pool that it names has signed it.
func (c *ClusterFile) Signed() bool { return c.Definition.Key.Signed(c.digest(), c.Signature) }

// LoadClusterFile reads a cluster file, and does not verify it.
func LoadClusterFile(path string) (*ClusterFile, error) { return Load(path, clusterFormat) }

// Text returns the text form, which Save writes.
func (c ClusterFile) Text() []byte { return clusterFormat.EncodeText(&c) }

// Verify checks every signature, and that each validator's share keys are a sharing of its key.
// It calls checked, from any goroutine, after each validator.
func (c *ClusterFile) Verify(checked func()) error {
	if err := c.Definition.Verify(); err != nil {
		return err
	}
	if !c.Signed() {
		return errors.New("the file is not as its pool signed it: ask for a new copy")
	}
	identities := map[cluster.OperatorID]Key{}
	for _, record := range c.Operators {
		if err := record.Verify(); err != nil {
			return err
		}
		if _, twice := identities[record.ID]; twice || record.Network != c.Definition.Network {
			return fmt.Errorf("operator %d is listed twice, or is of another network", record.ID)
		}
		identities[record.ID] = record.Identity
	}
	listed := map[tbls.PublicKey]bool{}
	for _, v := range c.Validators {
		if v == nil || listed[v.PublicKey] {
			return errors.New("a validator is blank, or listed twice")
		}
		listed[v.PublicKey] = true
	}
	faults := make([]error, len(c.Validators))
	fanout.Cores(len(faults), func(i int) {
		if err := c.verifyValidator(c.Validators[i], identities); err != nil {
			faults[i] = fmt.Errorf("validator %v: %w", c.Validators[i].PublicKey, err)
		}
		checked()
	})
	return cmp.Or(faults...)
}

func (c *ClusterFile) verifyValidator(v *Certificate, identities map[cluster.OperatorID]Key) error {
	for _, m := range v.Members {
		if identity, listed := identities[m.ID]; !listed || identity != m.Identity {
			return fmt.Errorf("the file has no record of operator %d", m.ID)
		}
	}
	return cmp.Or(c.Definition.Allows(v.ValidatorParameters), v.Verify(), tbls.CheckSharing(v.PublicKey, v.Shares, v.Members.Threshold()))
}
