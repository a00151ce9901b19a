package poolcli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

type guardianKeysResult struct {
	Keys []string `json:"keys"` // each with its checksum
}

func guardianKeyCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "guardian-key",
		Short: "Make one guardian key in a file, and print its public key; it needs no network and no folder",
		Long: `Make a key for a guardian of several, or for a new guardian.
If the file exists, print the key that it holds.
Give the whole line, which ends in a checksum, to "pool init" or to "pool guardian".`,
		Example: "  splitkey pool guardian-key --guardian /media/usb/guardian.vault",
		Args:    cobra.NoArgs,
	}
	o.guardianFlags(cmd)
	cli.RequireFlags(cmd, "guardian")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		result := new(guardianKeysResult)
		cli.Return(cmd, result)
		return o.eachGuardianFile(vault.ChoosePassword, func(path string, password vault.Password) error {
			key, err := folder.MakeGuardianKey(path, password, vault.Strong)
			if err == nil {
				result.Keys = append(result.Keys, withChecksum(key))
				cli.Say(cmd, "%s", withChecksum(key))
			}
			return err
		})
	}
	cli.Returns[guardianKeysResult](cmd)
	return cmd
}

// withChecksum is how a guardian key is handed on. A mistyped one would show only once the old guardian is gone.
func withChecksum(key manifest.Key) string {
	sum := sha256.Sum256(key[:])
	return fmt.Sprintf("%v-%x", key, sum[:4])
}

// guardianKeyFlags adds the flags that name a guardian by its public keys. The returned function reads them.
func guardianKeyFlags(cmd *cobra.Command, keyFlag, thresholdFlag string) func() (manifest.Guardian, error) {
	texts := cmd.Flags().StringSlice(keyFlag, nil, "the public `KEYS` of the guardian, from pool guardian-key")
	threshold := cmd.Flags().Int(thresholdFlag, 0, "how many of them must sign a mandate (default: more than half)")
	return func() (manifest.Guardian, error) {
		guardian := manifest.Guardian{Threshold: *threshold, Keys: make([]manifest.Key, len(*texts))}
		if !cmd.Flags().Changed(thresholdFlag) {
			guardian.Threshold = len(*texts)/2 + 1
		}
		for i, text := range *texts {
			digits, _, _ := strings.Cut(text, "-")
			if guardian.Keys[i].UnmarshalText([]byte(digits)) != nil {
				return guardian, cli.Usage.Errorf("key %d of --%s is no public key, which has 0x and 64 hex digits",
					i+1, keyFlag)
			}
			if !strings.EqualFold(text, withChecksum(guardian.Keys[i])) {
				return guardian, cli.Usage.Errorf("key %d of --%s has a typing error, or lacks its checksum: "+
					"give the whole line that `splitkey pool guardian-key` prints", i+1, keyFlag)
			}
		}
		return guardian, nil
	}
}

func guardianCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "guardian",
		Short: "Replace the guardian's keys, after the pool's delay",
		Long: `The present guardian names the next. Keep the present keys until "pool status" shows that nothing waits.
Until the change is final, an exit takes the keys of both guardians.
With no --threshold, one that is not just over half stays as it is. For another number of keys it must be given.
A checksum catches a mistyped key. But first have each holder run "pool guardian-key" on its file once more:
a guardian whose keys nobody can open can never be replaced, and no validator could exit.`,
		Example: "  splitkey pool guardian --keys 0x...,0x...,0x... " +
			"--threshold 2 --guardian /media/usb/guardian.vault",
		Args: cobra.NoArgs,
	}
	named := guardianKeyFlags(cmd, "keys", "threshold")
	cli.RequireFlags(cmd, "keys")
	o.termsFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		guardian, err := named()
		if err != nil {
			return err
		}
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if cmd.Flags().Changed("threshold") {
				err = p.SetGuardian(ctx, guardian)
			} else {
				err = p.SetGuardianKeys(ctx, guardian.Keys)
			}
			if err != nil {
				return err
			}
			inForce := p.State().Guardian
			cli.Say(cmd, "The guardian is %d of the keys %v.", inForce.Threshold, inForce.Keys)
			p.returnTerms()
			return nil
		})
	}
	return cmd
}

func hotKeyCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hot-key",
		Short: "Replace the hot key, at once",
		Long: `Make a new hot key in this folder, and have the guardian name it.
Each operator refuses the old key as soon as a block has the new one. This takes no delay and no old key:
a folder with only definition.json will do, with a funded "pool payer" or with --transactions.
Other copies of the folder need the new pool.vault. Without --replace, each run makes another key.
The folder keeps the key of each earlier draft, but a thief of the folder has those too: apply only the last draft.`,
		Args: cobra.NoArgs,
	}
	o.termsFlags(cmd)
	var old manifest.Key
	replaced := cmd.Flags().String("replace", "", "the hot `KEY` to replace; if that is done, do nothing, so that a script can repeat this")
	cli.Check(cmd, "replace", func() error { return old.UnmarshalText([]byte(strings.TrimSpace(*replaced))) })
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.mayMakeKey = true
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			var isDone bool
			var err error
			if cmd.Flags().Changed("replace") {
				isDone, err = p.HasReplacedHotKey(ctx, old)
			}
			if err == nil && !isDone {
				_, err = p.ReplaceHotKey(ctx, vault.Strong)
			}
			if err == nil {
				cli.Return(cmd, p.terms())
				cli.Say(cmd,
					"The hot key is now %v. Back up %s. If the old key was stolen, see `splitkey pool status`.",
					p.State().HotKey.Key, o.path(folder.KeyFile))
			}
			return err
		})
	}
	return cmd
}
