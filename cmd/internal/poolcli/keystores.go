package poolcli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

const aboutKeystoreFolders = "A folder stands for every keystore under it, as Lighthouse, Lodestar, Nimbus, Prysm or " +
	"Teku keeps them."

func keystorePasswordFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("keystore-password-file", nil,
		"a private `FILE` with the keystores' password, or a client's folder with a file for each; "+
			"or repeat it for each keystore (default: ask)")
}

// decrypt opens keystores, and also returns the file of each key.
// If history files are named, each key gets a watermark over all of them.
func (p openPool) decrypt(
	ctx context.Context, paths, passwordPaths, historyFiles []string,
) (keys []coordinator.WholeKey, files []string, _ error) {
	history := map[tbls.PublicKey]duty.Watermark{}
	for _, path := range historyFiles {
		if err := cli.RaiseHistory(history, path, p.Definition().Network); err != nil {
			return nil, nil, err
		}
	}
	keystores, err := migrate.FindKeystores(paths, passwordPaths)
	if err != nil {
		return nil, nil, err
	}
	if at := slices.IndexFunc(keystores, func(k migrate.Keystore) bool { return k.BesideLean != "" }); at >= 0 {
		p.cmd.PrintErrf("NOTE: %s.\n", cli.Printable(migrate.AboutLeanKeystores(keystores[at].BesideLean)))
	}
	secrets, err := p.unlock(ctx, keystores)
	if err != nil {
		return nil, nil, err
	}
	for i, keystore := range keystores {
		for _, secret := range secrets[i] {
			watermark, listed := history[secret.PublicKey()]
			if len(historyFiles) > 0 && !listed {
				return nil, nil, fmt.Errorf("%s says nothing of the key in %s: export it from the client that ran that key, "+
					"or import the key apart with --no-history", strings.Join(historyFiles, " with "), keystore.Path)
			}
			keys = append(keys, coordinator.WholeKey{Secret: secret, History: watermark})
			files = append(files, keystore.Path)
		}
	}
	return keys, files, nil
}

// unlock returns the keys in each keystore.
func (p openPool) unlock(ctx context.Context, keystores []migrate.Keystore) ([][]*tbls.SecretKey, error) {
	read := map[string]vault.Password{} // by file, since a pipe can be read only once
	for i, keystore := range keystores {
		if keystore.Password != nil {
			continue
		}
		password, known := read[keystore.PasswordFile]
		if !known {
			var err error
			password, err = cli.AskPassword(vault.ReadPassword, keystore.PasswordFile, "keystores' password",
				"keystore-password-file")
			if err != nil {
				return nil, fmt.Errorf("%s: %w", keystore.Path, err)
			}
			read[keystore.PasswordFile] = password
		}
		keystores[i].Password = &password
	}
	secrets := make([][]*tbls.SecretKey, len(keystores))
	const atOnce = 16 // or one for each core; each takes 256 MiB
	return secrets, cli.InParallel(p.cmd, "opening keystores", atOnce, len(keystores), func(i int) (err error) {
		keystore := keystores[i]
		secrets[i], err = migrate.DecryptKeystore(keystore.Contents, *keystore.Password)
		switch {
		case errors.Is(err, vault.ErrPassword) && len(keystore.Password.Plaintext()) == 0:
			return fmt.Errorf("%s: %w: the one that was given is empty", keystore.Path, err)
		case errors.Is(err, vault.ErrPassword) && len(read) == 1 && len(keystores) > 1:
			return fmt.Errorf("%s: %w; if each keystore has its own, give --keystore-password-file their folder",
				keystore.Path, err)
		case err != nil:
			return fmt.Errorf("%s: %w", keystore.Path, err)
		}
		return ctx.Err()
	})
}
