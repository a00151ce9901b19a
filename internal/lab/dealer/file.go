package dealer

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const fileVersion = 1

type file struct {
	Version    int             `json:"version"`
	Network    duty.Network    `json:"network"`
	Operators  []fileOperator  `json:"operators"`
	Validators []fileValidator `json:"validators"`
}

type fileValidator struct {
	cluster.Validator
	duty.Policy // the first
}

type fileOperator struct {
	ID       cluster.OperatorID `json:"id"`
	Address  string             `json:"address"`
	Identity string             `json:"identity"`
}

// LoadCluster reads what SaveCluster wrote.
func LoadCluster(path string) (*cluster.Cluster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cluster file: %w", err)
	}
	c, err := parseCluster(data)
	if err != nil {
		return nil, fmt.Errorf("cluster file %s: %w", path, err)
	}
	return c, nil
}

// parseCluster reads a cluster file's contents. An unknown key is an error.
func parseCluster(data []byte) (*cluster.Cluster, error) {
	// The version comes first: a later one may have keys that this one does not know.
	var head struct{ Version int }
	if err := json.Unmarshal(data, &head); err != nil {
		return nil, err
	}
	if head.Version != fileVersion {
		return nil, fmt.Errorf("its version is %d, and this release reads only version %d", head.Version, fileVersion)
	}
	var f file
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&f); err != nil {
		return nil, err
	}
	operators := make([]cluster.Operator, len(f.Operators))
	for i, o := range f.Operators {
		operators[i] = cluster.Operator{ID: o.ID, Address: o.Address, Identity: make([]byte, ed25519.PublicKeySize)}
		if err := hextext.Decode(operators[i].Identity, []byte(o.Identity)); err != nil {
			return nil, fmt.Errorf("operator %d: identity %w", o.ID, err)
		}
	}
	validators := make([]cluster.Validator, len(f.Validators))
	for i, v := range f.Validators {
		validators[i] = v.Validator
		validators[i].Pool = Pool // the file is for the chain, which knows of no pool
		validators[i].Policies = []duty.PolicyChange{{Policy: v.Policy}}
	}
	return cluster.New(f.Network, operators, validators)
}

// SaveCluster writes who sits where in a test network, atomically and durably.
func SaveCluster(path string, c *cluster.Cluster) error {
	f := file{fileVersion, c.Network, make([]fileOperator, len(c.Operators())), make([]fileValidator, len(c.Validators()))}
	for i, o := range c.Operators() {
		f.Operators[i] = fileOperator{o.ID, o.Address, string(hextext.Encode(o.Identity))}
	}
	for i, v := range c.Validators() {
		f.Validators[i] = fileValidator{*v, v.PolicyAt(0).Policy}
	}
	data, err := json.MarshalIndent(f, "", "\t")
	if err != nil {
		return err
	}
	return disk.Save(path, append(data, '\n'))
}
