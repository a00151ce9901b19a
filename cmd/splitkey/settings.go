package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const settingsHelp = `Each setting has one name in three places: --log-level, SPLITKEY_LOG_LEVEL, and log_level in config.yaml.
The first that is given counts. Where there can be several values, repeat the flag, or put commas between them.`

func flagName(key string) string { return strings.ReplaceAll(key, "_", "-") }

func variableName(key string) string { return "SPLITKEY_" + strings.ToUpper(key) }

// flagValues keeps a flag's values as text. The configuration's decoder checks them at once, and applies them later.
type flagValues struct {
	setting operator.Setting
	values  []string
}

func (f *flagValues) String() string { return strings.Join(f.values, ",") }

func (f *flagValues) Set(value string) error {
	if !f.Several() {
		f.values = nil
	}
	f.values = append(f.values, value)
	return new(operator.Config).Apply(operator.Override{Setting: f.setting, Source: "--" + flagName(f.setting.Key), Values: f.values})
}

func (f *flagValues) Several() bool { return f.setting.Form.Several() }

func (f *flagValues) Type() string { return string(f.setting.Form) }

// settingFlags gives a command a flag for each setting.
func settingFlags(cmd *cobra.Command) {
	for _, s := range operator.Settings {
		cmd.Flags().Var(&flagValues{setting: s}, flagName(s.Key), s.Help)
	}
}

// overrides returns the settings that the command's flags or the environment give.
func overrides(cmd *cobra.Command) []operator.Override { return overridesIn(cmd, typed.Getenv) }

func overridesIn(cmd *cobra.Command, getenv func(name string) string) (given []operator.Override) {
	for _, s := range operator.Settings {
		if flag := cmd.Flags().Lookup(flagName(s.Key)); flag != nil && flag.Changed {
			if typed, ours := cli.ValueOf(flag).(*flagValues); ours {
				given = append(given, operator.Override{Setting: s, Source: "--" + flag.Name, Values: typed.values})
			}
		} else if values := fromEnvironment(getenv(variableName(s.Key)), s.Form); values != nil {
			given = append(given, operator.Override{Setting: s, Source: variableName(s.Key), Values: values})
		}
	}
	return given
}

// fromEnvironment returns nil if a setting's variable is unset or empty.
func fromEnvironment(text string, form operator.Form) []string {
	switch {
	case strings.TrimSpace(text) == "":
		return nil
	case form == operator.Pairs: // other lists are split as those of the flags and the file are
		return strings.Split(text, ",")
	default:
		return []string{text}
	}
}

// config returns the configuration of the operator whose folder this is, as the command sees it.
func (o *options) config(cmd *cobra.Command) (operator.Config, error) {
	return operator.LoadConfig(o.path(operator.ConfigFile), overrides(cmd)...)
}
