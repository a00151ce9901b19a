package operator

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/reference"
)

func TestReferenceOfSettings(t *testing.T) {
	p := reference.NewPage(t, "An operator's settings")
	p.Text("Each setting has one name in three places: `--log-level`, `SPLITKEY_LOG_LEVEL`, and `log_level` in `config.yaml`. "+
		"The first that is given counts. For several values, repeat the flag, use commas, or write a list.",
		"`splitkey init` writes the settings that it is given to the file. "+
			"[`splitkey reload`](../operator.md#change-a-setting) applies a change at once, unless the table says otherwise.")
	details := reference.ReadSource(t, "internal/node/operator").ElementComments("Settings")
	var rows [][]string
	for i, s := range Settings {
		form := reference.Code(s.Form)
		if s.Form.Several() {
			form += ", or several"
		}
		rows = append(rows, []string{reference.Code(s.Key), form, strings.TrimSpace(s.Help + ". " + details[i])})
	}
	rows = append(rows, []string{"`password_file`", "`FILE`", "a private file or a pipe with the vault's password (default: ask). " +
		"In `config.yaml`, a relative path starts from the folder. A change needs a restart."})
	p.Table(rows, "Setting", "Value", "Meaning")
	p.Text("The folder itself is `--dir`, or `SPLITKEY_DIR`.")
	p.Check("settings.md")
}
