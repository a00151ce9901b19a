package duty

// KnownNetwork is a public network whose chain spec, dated forks and schedules are built in.
type KnownNetwork struct {
	Name    string
	Network Network
	Spec    ChainSpec
	Forks   []Fork // those that we sign for, oldest first

	CapellaEpoch Epoch

	BlobLimits []Limit // BLOB_SCHEDULE
	GasLimits  []Limit // GAS_LIMIT_SCHEDULE
}

var knownNetworks = []KnownNetwork{
	{
		Name: "mainnet",
		Network: Network{
			GenesisValidatorsRoot: rootOf("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95"),
		},
		Spec: ethereumSpec(1606824023, Version{0x03}),
		Forks: []Fork{
			{Name: Electra, Version: Version{0x05}, Epoch: 364032},
			{Name: Fulu, Version: Version{0x06}, Epoch: 411392},
			{Name: Gloas, Version: Version{0x07}, Epoch: 505600},
		},
		CapellaEpoch: 194048,
		BlobLimits:   []Limit{{412672, 15}, {419072, 21}},
		GasLimits:    []Limit{{505600, 200_000_000}},
	},
	{
		Name: "sepolia",
		Network: Network{
			GenesisValidatorsRoot: rootOf("0xd8ea171f3c94aea21ebc42a1ed61052acf3f9209c00e4efbaaddac09ed9b8078"),
			GenesisForkVersion:    Version{0x90, 0x00, 0x00, 0x69},
		},
		Spec: ethereumSpec(1655733600, Version{0x90, 0x00, 0x00, 0x72}),
		Forks: []Fork{
			{Name: Electra, Version: Version{0x90, 0x00, 0x00, 0x74}, Epoch: 222464},
			{Name: Fulu, Version: Version{0x90, 0x00, 0x00, 0x75}, Epoch: 272640},
			{Name: Gloas, Version: Version{0x90, 0x00, 0x00, 0x76}, Epoch: 353024},
		},
		CapellaEpoch: 56832,
		BlobLimits:   []Limit{{274176, 15}, {275712, 21}},
		GasLimits:    []Limit{{353024, 200_000_000}},
	},
	{
		Name: "hoodi",
		Network: Network{
			GenesisValidatorsRoot: rootOf("0x212f13fc4df078b6cb7db228f1c8307566dcecf900867401a92023d7ba99cb5f"),
			GenesisForkVersion:    Version{0x10, 0x00, 0x09, 0x10},
		},
		Spec: ethereumSpec(1742213400, Version{0x40, 0x00, 0x09, 0x10}),
		Forks: []Fork{
			{Name: Electra, Version: Version{0x60, 0x00, 0x09, 0x10}, Epoch: 2048},
			{Name: Fulu, Version: Version{0x70, 0x00, 0x09, 0x10}, Epoch: 50688},
			{Name: Gloas, Version: Version{0x80, 0x00, 0x09, 0x10}, Epoch: 143616},
		},
		BlobLimits: []Limit{{52480, 15}, {54016, 21}},
		GasLimits:  []Limit{{143616, 200_000_000}},
	},
}

// ethereumSpec returns the chain spec of a network that has mainnet's preset and times.
func ethereumSpec(genesisTime uint32, capella Version) ChainSpec {
	return ChainSpec{
		GenesisTime:              genesisTime,
		SlotMS:                   12_000,
		SlotsPerEpoch:            32,
		AttestationDue:           UsualAttestationDue,
		AggregateDue:             UsualAggregateDue,
		AggregatorsPerCommittee:  16,
		AggregatorsPerSyncSubnet: 16,
		SyncCommitteeSize:        512,
		SyncPeriod:               256,
		CapellaVersion:           capella,
	}
}

func rootOf(text string) Root {
	var root Root
	err := root.UnmarshalText([]byte(text))
	return must(root, err)
}

// Known returns what is built in about the network with this genesis validators root.
func (n Network) Known() (KnownNetwork, bool) {
	for _, known := range knownNetworks {
		if known.Network.GenesisValidatorsRoot == n.GenesisValidatorsRoot {
			return known, true
		}
	}
	return KnownNetwork{}, false
}

// Spec returns the chain spec to go by: the built-in one, or else the one that was confirmed and signed.
// The result is zero if there is neither.
func (n Network) Spec(signed ChainSpec) ChainSpec {
	if known, ok := n.Known(); ok {
		return known.Spec
	}
	return signed
}

// CapellaEpoch returns the first epoch of Capella. A schedule that lacks that fork began after it.
func (c *Chain) CapellaEpoch() Epoch {
	if known, ok := (Network{GenesisValidatorsRoot: c.GenesisValidatorsRoot}).Known(); ok {
		return known.CapellaEpoch
	}
	for _, fork := range c.Forks() {
		if fork.Version == c.CapellaVersion {
			return fork.Epoch
		}
	}
	return 0
}
