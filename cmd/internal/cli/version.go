package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// VersionCommand lists the formats that its program links. alsoSpeaks are those that only one program has.
func VersionCommand(alsoSpeaks ...string) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the build, and the versions of the formats that it speaks and stores",
		Long: `Print the build, and the versions of the formats that it speaks and stores.
Two builds work together if their versions of the links, and of the pool's requests, differ by one at most.
A build converts the files of the release before it, and refuses any version of a file that it does not list.`,
		Args: cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			Say(cmd, "splitkey %s, built with %s for %s/%s",
				buildinfo.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			Say(cmd, "speaks: links %d, pool requests %d", p2p.Version, keyapi.Version)
			for _, protocol := range alsoSpeaks {
				Say(cmd, "speaks: %s", protocol)
			}
			Say(cmd, "stores: vault %s, slashing store %d", vault.PagedVersion, slashing.StoreVersion)
			Say(cmd, "records:")
			for _, format := range codec.Schemas() {
				Say(cmd, "  %s %d", format.Kind, format.Version)
				for _, earlier := range format.EarlierVersions() {
					if format.StillWrites(earlier) {
						Say(cmd, "  %s %d", format.Kind, earlier)
					} else {
						Say(cmd, "  %s %d (read only)", format.Kind, earlier)
					}
				}
			}
		},
	}
}
