package duty

// Network names the chain that the validators are on.
type Network struct {
	GenesisValidatorsRoot Root    `json:"genesis_validators_root" codec:"1,genesis_validators_root"` // the chain's
	GenesisForkVersion    Version `json:"genesis_fork_version" codec:"2,genesis_fork_version"`       // the chain's, for deposits
}

// Network returns the name of the chain.
func (c *Chain) Network() Network { return Network{c.GenesisValidatorsRoot, c.GenesisForkVersion} }
