package operator

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/signer"
)

// folder is what an operator reads at its start, checked against each other.
type folder struct {
	cluster  *cluster.Cluster
	identity ed25519.PrivateKey
	shares   signer.Shares
}

func loadFolder(dir string, id cluster.OperatorID) (f folder, err error) {
	whole, err := cluster.Load(filepath.Join(dir, ClusterFile))
	if err != nil {
		return f, err
	}
	if f.identity, err = keystore.LoadIdentity(filepath.Join(dir, IdentityFile)); err != nil {
		return f, err
	}
	shares, err := keystore.LoadShares(filepath.Join(dir, SharesFile))
	if err != nil {
		return f, err
	}

	self := whole.Operator(id)
	if self == nil {
		return f, fmt.Errorf("%s does not list operator %d; check id in %s", ClusterFile, id, ConfigFile)
	}
	if !self.Identity.Equal(f.identity.Public()) {
		return f, fmt.Errorf("%s is not the key that %s gives for operator %d; check id in %s", IdentityFile, ClusterFile, id, ConfigFile)
	}
	f.cluster, f.shares = whole.For(id), signer.Shares{}
	for _, v := range f.cluster.Validators() {
		if f.shares[v.TermID()] = shares[v.PublicKey]; shares[v.PublicKey] == nil {
			return f, fmt.Errorf("%s has no share of validator %d; restore the file that belongs with %s", SharesFile, v.Index, ClusterFile)
		}
	}
	return f, nil
}
