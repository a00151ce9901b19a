package main

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// configOf returns what `splitkey run` would go by.
func configOf(t *testing.T, file string, flags ...string) operator.Config {
	t.Helper()
	s, o := &shell{T: t}, new(options)
	t.Chdir(t.TempDir())
	if !strings.HasPrefix(file, "listen:") {
		file += "\nlisten: :1"
	}
	s.write(operator.ConfigFile, file)
	cmd := runCommand(o)
	s.must(cmd.ParseFlags(flags))
	config, err := o.config(cmd)
	s.must(err)
	return config
}

func TestEverySettingMeansTheSameInAllThreePlaces(t *testing.T) {
	key := tbls.PublicKey{1}
	samples := map[operator.Form]struct {
		file  string
		typed []string
	}{
		operator.Address:  {`":7"`, []string{":7"}},
		operator.Duration: {"450ms", []string{"450ms"}},
		operator.Number:   {"7", []string{"7"}},
		operator.URLList:  {"[http://a, http://b]", []string{"http://a", "http://b"}},
		operator.NameList: {"[a, b]", []string{"a", "b"}},
		operator.Pairs:    {fmt.Sprintf("{%v: a=b}", key), []string{fmt.Sprint(key, "=a=b")}},
	}
	texts := map[string]string{"log_level": "debug", "log_format": "json", "graffiti": "null", "signing_table": "off"}
	for _, s := range operator.Settings {
		t.Run(s.Key, func(t *testing.T) {
			sample := samples[s.Form]
			if s.Form == operator.Text {
				sample.file, sample.typed = `"`+texts[s.Key]+`"`, []string{texts[s.Key]}
			}
			var flags []string
			for _, value := range sample.typed {
				flags = append(flags, "--"+flagName(s.Key)+"="+value)
			}
			unset, inFile, byFlag := configOf(t, ""), configOf(t, s.Key+": "+sample.file), configOf(t, "", flags...)
			t.Setenv(variableName(s.Key), strings.Join(sample.typed, ","))
			if byVariable := configOf(t, ""); reflect.DeepEqual(inFile, unset) || !reflect.DeepEqual(inFile, byFlag) || !reflect.DeepEqual(inFile, byVariable) {
				t.Errorf("unset    %+v\nfile     %+v\nflag     %+v\nvariable %+v", unset, inFile, byFlag, byVariable)
			}
		})
	}
}

func TestEveryKeyOfTheFileIsASetting(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[operator.Config]()) {
		key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if key == "" {
			continue
		}
		if variableName(key) != cli.PasswordVariable && !slices.ContainsFunc(operator.Settings, func(s operator.Setting) bool { return s.Key == key }) {
			t.Errorf("add %s to operator.Settings", key)
		}
	}
}

func TestAFlagBeatsAVariableWhichBeatsTheFile(t *testing.T) {
	const file = "beacon: [http://file, http://spare]\nlog_format: json"
	t.Setenv("SPLITKEY_BEACON", "http://variable")
	t.Setenv("SPLITKEY_LOG_FORMAT", "text")
	if c := configOf(t, file); !slices.Equal(c.Beacon, operator.URLs{"http://variable"}) || c.LogFormat != "text" {
		t.Errorf("%+v", c)
	}
	if c := configOf(t, file, "--beacon", "http://flag", "--log-format", "json"); !slices.Equal(c.Beacon, operator.URLs{"http://flag"}) || c.LogFormat != "json" {
		t.Errorf("%+v", c)
	}
}

func TestABadSettingNamesItsSource(t *testing.T) {
	s := newShell(t)
	s.fails(initOperator("a")+" --log-format xml", "make it text or json")
	s.ok(initOperator("a")+" --log-level warn", "")
	if file := s.read("a/config.yaml"); !strings.Contains(file, "log_level: WARN") || strings.Contains(file, "max_clock_skew") {
		t.Errorf("init must write what it was given, and no default:\n%s", file)
	}
	t.Setenv(cli.DirVariable, "a")
	s.refuses("run", []mistake{
		{"--deadline soon", `--deadline: "soon" is no DURATION`},
		{"--log-level loud", "--log-level: "},
		{"--graffiti-of 0x12=hello", "--graffiti-of: "},
	})
	t.Setenv("SPLITKEY_MAX_CLOCK_SKEW", "1ms")
	s.fails("run", "SPLITKEY_MAX_CLOCK_SKEW: max_clock_skew is 1ms")
	t.Setenv("SPLITKEY_MAX_CLOCK_SKEW", "3s") // a later start with less could not know of it
	s.fails("run", "max_clock_skew is 3s; make it from 10ms to 500ms")
}

func TestTheLogHasTheLevelAndFormatAskedFor(t *testing.T) {
	var text strings.Builder
	log := configOf(t, "log_level: warn\nlog_format: json").OpenLog(&text)
	log.Info("routine")
	log.Warn("trouble", "peer", 7)
	log.Close()
	var line struct {
		Msg  string
		Peer int
	}
	if err := json.Unmarshal([]byte(text.String()), &line); err != nil || line.Msg != "trouble" || line.Peer != 7 {
		t.Errorf("%v in %s", err, &text)
	}
}

func TestVersionAndCompletion(t *testing.T) {
	s := &shell{T: t}
	s.ok("version", "speaks: links ")
	s.ok("--version", "splitkey version ")
	for _, name := range []string{"bash", "zsh", "fish"} {
		s.ok("completion "+name, "splitkey")
	}
	s.ok("__complete run --log-f", "--log-format")
	s.ok("__complete pool rep", "replace")
}
