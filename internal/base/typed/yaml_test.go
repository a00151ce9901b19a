package typed

import (
	"strings"
	"testing"
)

func TestNoSettingIsLostAfterADocumentsEnd(t *testing.T) {
	for text, refusal := range map[string]string{
		"---\na: 1\nb: 2\n":                  "",
		"# mine\n---\na: 1\nb: 2\n...\n":     "",
		"a: 1\nb: 2\n---\n# no more\n---\n":  "",
		"a: 1\n---\nb: 2\n":                  "line 2 begins a second document",
		"a: 1\r\n\r\n---\r\n---\r\nb: 2\r\n": "line 4 begins a second document",
		"a: 1\n...\nb: 2\n":                  "line 2",
		"a: 1\n---\nb: [\n":                  "line 3",
	} {
		var settings struct{ A, B int }
		switch err := YAML([]byte(text), &settings); {
		case refusal == "" && (err != nil || settings.A != 1 || settings.B != 2):
			t.Errorf("%q gave %+v and %v, want both settings", text, settings, err)
		case refusal != "" && (err == nil || !strings.Contains(err.Error(), refusal)):
			t.Errorf("%q gave %+v and %v, want %q", text, settings, err, refusal)
		}
	}
}
