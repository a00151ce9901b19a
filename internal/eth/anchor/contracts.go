package anchor

import (
	_ "embed"
	"encoding/hex"
	"slices"
	"strings"

	"golang.org/x/crypto/sha3"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// contracts/build.js writes these files.
var (
	//go:embed code/Anchor.hex
	anchorCode string
	//go:embed code/Claims.hex
	claimsCode string
)

var (
	// Factory is the contract that deploys any code at an address that only the code and a salt decide.
	// Ethereum's public networks have it.
	Factory = duty.Address(fromHex("4e59b44847b379578588920ca78fbf26c0b4956c"))

	// Anchor orders the records of every pool.
	Anchor = newContract("Anchor", anchorCode)
	// Claims holds the claims of imported keys.
	Claims = newContract("Claims", claimsCode)
)

// Contract is one of our contracts. Its address is the same on every chain, and no other code can lie there.
type Contract struct {
	Name    string
	Address duty.Address

	creation []byte
}

// Call is a message to a contract.
type Call struct {
	To    duty.Address
	Value uint64 // in wei
	Data  []byte
}

var salt [32]byte

func newContract(name, code string) Contract {
	creation := fromHex(code)
	return Contract{name, createdAt(salt, creation), creation}
}

// createdAt returns where Factory puts what some code creates, by EIP-1014.
func createdAt(salt [32]byte, creation []byte) duty.Address {
	codeHash := Keccak(creation)
	created := Keccak([]byte{0xff}, Factory[:], salt[:], codeHash[:])
	return duty.Address(created[12:])
}

// DeployCall returns the call that deploys the contract. Anybody may send it.
func (c Contract) DeployCall() Call {
	return Call{To: Factory, Data: slices.Concat(salt[:], c.creation)}
}

// ChainID returns the chain id of a public network. That of any other network is its beacon node's to say.
func ChainID(network duty.Network) (id uint64, builtIn bool) {
	known, _ := network.Known()
	id, builtIn = map[string]uint64{"mainnet": 1, "sepolia": 11155111, "hoodi": 560048}[known.Name]
	return id, builtIn
}

// Keccak returns the execution layer's hash of the joined parts.
func Keccak(parts ...[]byte) duty.Root {
	hash := sha3.NewLegacyKeccak256()
	for _, part := range parts {
		hash.Write(part)
	}
	return duty.Root(hash.Sum(nil))
}

func fromHex(text string) []byte {
	b, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil {
		panic(err) // the text is built in
	}
	return b
}
