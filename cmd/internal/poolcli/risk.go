package poolcli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// riskFlag is for a command that the gate may refuse for want of evidence.
func (o *poolOptions) riskFlag(cmd *cobra.Command) {
	// Goes on where the evidence about a key is lost for good. Off, since a wrong key in the file gets slashed. Set it
	// only for keys whose other members you know to be gone. Its gain was not measured:
	// journal/decisions/takeover-gate.md.
	cmd.Flags().StringVar(&o.riskFile, "risk-slashing", "",
		"a `FILE` of validators' keys that you know to have no other members, although the log leaves that open; "+
			"each of which that is wrong gets SLASHED")
}

// loadRisked reads the keys that --risk-slashing names.
func (o *poolOptions) loadRisked() ([]tbls.PublicKey, error) {
	if o.riskFile == "" {
		return nil, nil
	}
	text, err := os.ReadFile(o.riskFile)
	if err != nil {
		return nil, fmt.Errorf("--risk-slashing: %w", err)
	}
	keys, err := parseKeys(strings.Fields(string(text)))
	if err != nil {
		return nil, fmt.Errorf("%s must hold nothing but validators' public keys, one on each line", o.riskFile)
	}
	return keys, nil
}

// sayRisked tells a guardian on another machine what the drafter has answered for.
func sayRisked(cmd *cobra.Command, keys []tbls.PublicKey) {
	if len(keys) == 0 {
		return
	}
	cli.Say(cmd, "WARNING: This was drafted with --risk-slashing. A takeover leaves open whether these keys have "+
		"other members, and each that does gets SLASHED:")
	for _, key := range keys {
		cli.Say(cmd, "  %v", key)
	}
}

// saveIfUnseen writes the keys that the gate has refused after the risked ones, and says how to go on.
// It returns any other error as it is.
func (o *poolOptions) saveIfUnseen(err error, risked []tbls.PublicKey) error {
	unseen, isUnseen := errors.AsType[*coordinator.UnseenError](err)
	if !isUnseen {
		return err
	}
	var text []byte
	for _, key := range append(risked, unseen.Keys...) {
		text = fmt.Appendln(text, key)
	}
	// The name follows from the keys, so that a line from the shell's history never risks other keys.
	digest := sha256.Sum256(text)
	path := filepath.Join(o.path("mandates"), fmt.Sprintf("keys-%x.txt", digest[:6]))
	if saveErr := disk.Save(path, text); saveErr != nil {
		return errors.Join(err, saveErr)
	}
	return fmt.Errorf("%w.\nIf that cannot be done, only you and the guardian can answer for the keys in %s.\n"+
		"Make sure of each that this pool has never given it to other members: look in your own records, ask the "+
		"operators, and look on the chain whether somebody else signs for it. A committee that is only switched off "+
		"signs again once it is back. If you are wrong, the validator gets SLASHED.\n"+
		"Then run this again with --risk-slashing %[2]s", err, path)
}
