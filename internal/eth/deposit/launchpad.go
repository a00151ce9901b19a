package deposit

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// toolVersion is the version of Ethereum's own deposit tool whose file format we write. The launchpad asks for a version.
const toolVersion = "2.7.0"

// networks names the chains by their genesis fork version.
var networks = map[duty.Version]string{
	{0x00, 0x00, 0x00, 0x00}: "mainnet",
	{0x90, 0x00, 0x00, 0x69}: "sepolia",
	{0x01, 0x01, 0x70, 0x00}: "holesky",
	{0x10, 0x00, 0x09, 0x10}: "hoodi",
}

// entry is Data as the launchpad has it: in hex with no 0x.
type entry struct {
	PublicKey   string `json:"pubkey"`
	Credentials string `json:"withdrawal_credentials"`
	Gwei        uint64 `json:"amount"`
	Signature   string `json:"signature"`
	MessageRoot string `json:"deposit_message_root"`
	DataRoot    string `json:"deposit_data_root"`
	ForkVersion string `json:"fork_version"`
	Network     string `json:"network_name"`
	ToolVersion string `json:"deposit_cli_version"`
}

// MarshalJSON writes the launchpad's format.
func (d Data) MarshalJSON() ([]byte, error) {
	messageRoot, dataRoot := d.Message.root(), d.root()
	return json.Marshal(entry{
		PublicKey:   hex.EncodeToString(d.PublicKey[:]),
		Credentials: hex.EncodeToString(d.Credentials[:]),
		Gwei:        d.Gwei,
		Signature:   hex.EncodeToString(d.Signature[:]),
		MessageRoot: hex.EncodeToString(messageRoot[:]),
		DataRoot:    hex.EncodeToString(dataRoot[:]),
		ForkVersion: hex.EncodeToString(d.GenesisForkVersion[:]),
		Network:     cmp.Or(networks[d.GenesisForkVersion], "devnet"),
		ToolVersion: toolVersion,
	})
}

// checkNames refuses an entry that another reader could take differently: Go ignores the case of a name and lets the last one win.
func checkNames(text []byte) error {
	var unused map[string]any
	blank, _ := json.Marshal(entry{})
	_ = json.Unmarshal(blank, &unused) // our own
	decoder := json.NewDecoder(bytes.NewReader(text))
	_, err := decoder.Token()
	for err == nil && decoder.More() {
		token, _ := decoder.Token()
		name, _ := token.(string)
		if _, known := unused[name]; !known {
			return fmt.Errorf("a deposit has the field %.40q twice, or that is none of the launchpad's: do not send it",
				name)
		}
		delete(unused, name)
		err = decoder.Decode(new(json.RawMessage))
	}
	return err
}

// checkNetwork refuses a name that would lead a person to the wrong launchpad. Nobody has signed the name.
// A chain that we do not know may have any name but those that we know.
func checkNetwork(name string, version duty.Version) error {
	for known, itsName := range networks {
		if (known == version) != strings.EqualFold(itsName, strings.TrimSpace(name)) {
			return fmt.Errorf("its network_name %.40q is not the chain that it is signed for: do not send it", name)
		}
	}
	return nil
}

// UnmarshalJSON reads the launchpad's format, and checks the two roots and the chain's name.
// The signature is left to Verify.
func (d *Data) UnmarshalJSON(text []byte) error {
	var e entry
	if err := cmp.Or(json.Unmarshal(text, &e), checkNames(text)); err != nil {
		return err
	}
	var messageRoot, dataRoot duty.Root
	field := func(into []byte, digits string) error { return hextext.Decode(into, []byte("0x"+digits)) }
	d.Gwei = e.Gwei
	err := cmp.Or(
		field(d.PublicKey[:], e.PublicKey), field(d.Credentials[:], e.Credentials), field(d.Signature[:], e.Signature),
		field(d.GenesisForkVersion[:], e.ForkVersion),
		field(messageRoot[:], e.MessageRoot), field(dataRoot[:], e.DataRoot),
	)
	if err == nil && (messageRoot != d.Message.root() || dataRoot != d.root()) {
		err = errors.New("its roots are not those of its other fields")
	}
	if err := cmp.Or(err, checkNetwork(e.Network, d.GenesisForkVersion)); err != nil {
		return fmt.Errorf("the deposit of %.98q: %w", e.PublicKey, err)
	}
	return nil
}
