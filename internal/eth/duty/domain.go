package duty

// domainType keeps a signature for one purpose from serving another.
type domainType uint32

// The specification's DOMAIN_ constants, read as little-endian numbers.
const (
	proposerDomain      domainType = 0
	attesterDomain      domainType = 1
	randaoDomain        domainType = 2
	depositDomain       domainType = 3
	exitDomain          domainType = 4
	selectionDomain     domainType = 5
	aggregateDomain     domainType = 6
	syncMessageDomain   domainType = 7
	syncSelectionDomain domainType = 8
	contributionDomain  domainType = 9

	envelopeDomain        domainType = 11
	payloadAttesterDomain domainType = 12
	preferencesDomain     domainType = 13

	// applicationMask marks the domains that the chain itself never checks. They are the same under every fork.
	applicationMask   domainType = 1 << 24
	builderDomain                = applicationMask
	builderAuthDomain            = applicationMask | 11
)

// domain is the specification's get_domain for a kind of duty.
func (c *Chain) domain(k Kind, e Epoch) Root {
	if kinds[k].domain&applicationMask != 0 {
		return computeDomain(kinds[k].domain, c.GenesisForkVersion, Root{})
	}
	return computeDomain(kinds[k].domain, c.ForkAt(e).Version, c.GenesisValidatorsRoot)
}

// SigningRoot is the specification's compute_signing_root: the bytes that BLS signs.
func (c *Chain) SigningRoot(m Message) Root {
	return merkle(m.Root(), c.domain(m.Kind(), m.SignedIn(c)))
}

// ExitRoot is the signing root of a voluntary exit.
func (c *Chain) ExitRoot(epoch Epoch, index ValidatorIndex) Root {
	domain := computeDomain(exitDomain, c.CapellaVersion, c.GenesisValidatorsRoot)
	return merkle(merkle(leaf(epoch), leaf(index)), domain)
}

// DepositRoot is the signing root of a deposit message. It can be signed before genesis, and is valid on every fork.
func DepositRoot(message Root, genesisForkVersion Version) Root {
	return merkle(message, computeDomain(depositDomain, genesisForkVersion, Root{}))
}

// computeDomain is the specification's compute_domain.
func computeDomain(t domainType, v Version, genesisValidatorsRoot Root) Root {
	var version Root
	copy(version[:], v[:])
	forkData := merkle(version, genesisValidatorsRoot)
	domain := leaf(uint64(t))
	copy(domain[4:], forkData[:28])
	return domain
}
