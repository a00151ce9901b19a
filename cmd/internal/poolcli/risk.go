package poolcli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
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
	cmd.Flags().StringVar(&o.overruledFile, "overrule-history", "",
		"a `FILE` of imported validators' keys, for which you know that a thief has logged the history that holds them up; "+
			"each of which that is wrong can get SLASHED")
}

// loadKeys reads the keys in the file that a flag names, if it names one.
func loadKeys(flag, path string) ([]tbls.PublicKey, error) {
	if path == "" {
		return nil, nil
	}
	text, err := typed.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flag, err)
	}
	keys, err := parseKeys(typed.List(string(text)))
	if err != nil {
		return nil, fmt.Errorf("%s must hold nothing but validators' public keys, one on each line", path)
	}
	return keys, nil
}

func (o *poolOptions) saveKeys(keys []tbls.PublicKey) (path string, _ error) {
	var text []byte
	for _, key := range keys {
		text = fmt.Appendln(text, key)
	}
	// The name follows from the keys, so that a line from the shell's history never risks other keys.
	digest := sha256.Sum256(text)
	path = filepath.Join(o.path("mandates"), fmt.Sprintf("keys-%x.txt", digest[:6]))
	return path, disk.Save(path, text)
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
	path, saveErr := o.saveKeys(append(risked, unseen.Keys...))
	if saveErr != nil {
		return errors.Join(err, saveErr)
	}
	return fmt.Errorf("%w.\nIf that cannot be done, only you and the guardian can answer for the keys in %s.\n"+
		"Make sure of each that this pool has never given it to other members: look in your own records, ask the "+
		"operators, and look on the chain whether somebody else signs for it. A committee that is only switched off "+
		"signs again once it is back. If you are wrong, the validator gets SLASHED.\n"+
		"Then run this again with --risk-slashing %[2]s", err, path)
}

// saveIfUnproved is saveIfUnseen for the keys that a history with no proof holds up.
func (o *poolOptions) saveIfUnproved(err error, overruled []tbls.PublicKey) error {
	unproved, isUnproved := errors.AsType[*coordinator.UnprovedHistoryError](err)
	if !isUnproved {
		return err
	}
	path, saveErr := o.saveKeys(append(overruled, unproved.Keys...))
	if saveErr != nil {
		return errors.Join(err, saveErr)
	}
	return fmt.Errorf("%w.\nOr a thief of the hot key has logged it: this pool's log cannot tell. Make sure of each key in %s "+
		"that no import of it, from any copy of this pool and finished or not, had such a history. "+
		"If you are wrong, the validator can get SLASHED.\n"+
		"Then run `splitkey pool hot-key`, and this again with --overrule-history %[2]s", err, path)
}
