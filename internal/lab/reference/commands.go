package reference

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Commands adds an index of the commands under top, and then the help of each.
func (p *Page) Commands(top *cobra.Command) {
	commands := withSubcommands(top)
	var index [][]string
	for _, c := range commands[1:] {
		index = append(index, []string{link(Code(c.CommandPath())), c.Short})
	}
	p.Table(index, "Command", "Purpose")
	for _, c := range commands {
		p.Heading(2, c.CommandPath())
		help := []string{strings.TrimSuffix(c.UseLine(), " [flags]"), cmp.Or(c.Long, c.Short)}
		if c.Example != "" {
			help = append(help, "Examples:\n"+c.Example)
		}
		p.Verbatim(strings.Join(help, "\n\n"))
		p.Table(flagRows(c.LocalNonPersistentFlags()), "Flag", "Meaning")
		p.Table(flagRows(c.PersistentFlags()), "Flag of every subcommand", "Meaning")
	}
}

func withSubcommands(c *cobra.Command) []*cobra.Command {
	all := []*cobra.Command{c}
	for _, sub := range c.Commands() {
		if !sub.Hidden {
			all = append(all, withSubcommands(sub)...)
		}
	}
	return all
}

func flagRows(flags *pflag.FlagSet) (rows [][]string) {
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Hidden {
			return
		}
		value, meaning := pflag.UnquoteUsage(f)
		if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, f.DefValue) {
			meaning += fmt.Sprintf(" (default: %s)", Code(f.DefValue))
		}
		rows = append(rows, []string{Code(strings.TrimSpace("--" + f.Name + " " + value)), meaning})
	})
	return rows
}
