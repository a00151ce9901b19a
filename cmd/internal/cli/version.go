package cli

import (
	"runtime"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

type versionResult struct {
	Version    string          `json:"version"`
	Go         string          `json:"go"`
	Platform   string          `json:"platform"`
	Links      int             `json:"links"`
	Requests   int             `json:"pool_requests"`
	AlsoSpeaks List[string]    `json:"also_speaks"`
	Vault      string          `json:"vault"`
	Slashing   int             `json:"slashing_store"`
	Records    []recordVersion `json:"records"`
}

type recordVersion struct {
	Kind     string `json:"kind"`
	Version  uint64 `json:"version"`
	ReadOnly bool   `json:"read_only"`
}

// VersionCommand lists the formats that its program links. alsoSpeaks are those that only one program has.
func VersionCommand(alsoSpeaks ...string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print the build, and the versions of the formats that it speaks and stores",
		Long: `Print the build, and the versions of the formats that it speaks and stores.
Two builds work together if their versions of the links, and of the pool's requests, differ by one at most.
A build converts the files of the release before it, and refuses any version of a file that it does not list.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			v := versionResult{
				Version: buildinfo.Version(), Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
				Links: p2p.Version, Requests: keyapi.Version, AlsoSpeaks: alsoSpeaks,
				Vault: vault.PagedVersion, Slashing: slashing.StoreVersion,
			}
			for _, format := range codec.Schemas() {
				v.Records = append(v.Records, recordVersion{format.Kind, format.Version, false})
				for _, earlier := range format.EarlierVersions() {
					v.Records = append(v.Records, recordVersion{format.Kind, earlier, !format.StillWrites(earlier)})
				}
			}
			Show(cmd, v, printVersion)
			return nil
		},
	}
	Returns[versionResult](cmd)
	return cmd
}

// WrittenVersions returns the version in which this program writes each format, by the name that VersionCommand prints.
func WrittenVersions() map[string]int {
	vaults, _ := strconv.Atoi(strings.TrimPrefix(vault.PagedVersion, "v")) // it is a number
	versions := map[string]int{"vault": vaults, "slashing store": slashing.StoreVersion}
	for _, format := range codec.Schemas() {
		versions[format.Kind] = int(format.Version)
	}
	return versions
}

func printVersion(cmd *cobra.Command, v versionResult) {
	Say(cmd, "splitkey %s, built with %s for %s", v.Version, v.Go, v.Platform)
	Say(cmd, "speaks: links %d, pool requests %d", v.Links, v.Requests)
	for _, protocol := range v.AlsoSpeaks {
		Say(cmd, "speaks: %s", protocol)
	}
	Say(cmd, "stores: vault %s, slashing store %d", v.Vault, v.Slashing)
	Say(cmd, "records:")
	for _, record := range v.Records {
		if record.ReadOnly {
			Say(cmd, "  %s %d (read only)", record.Kind, record.Version)
		} else {
			Say(cmd, "  %s %d", record.Kind, record.Version)
		}
	}
}
