package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestFlagsAreReadAsTyped(t *testing.T) {
	for _, c := range []struct{ flag, typed, want, says string }{
		{"int", "010", "10", ""}, {"uint16", "032", "32", ""}, {"uint32", "08", "8", ""}, {"uint64", "0600", "600", ""},
		{"int", "0x10", "", "decimal"}, {"uint16", "65536", "", "over 65535"}, {"int", "-1", "", "below zero"},
		{"uint8", "010", "10", ""}, {"uint8", "0x7", "", "decimal"}, {"uint8", "256", "", "over 255"},
		{"ints", "010, 4,|7", "[10,4,7]", ""}, {"ints", "1,000", "", "a comma parts"}, {"ints", ",", "", "give a number"},
		{"names", "a, b,|c d", "[a,b,c,d]", ""}, {"pairs", " a = b, ", "[a=b]", ""},
		{"time", "1h 30m", "1h30m0s", ""}, {"time", "5", "", "give it a unit"}, {"time", "-1s", "", "below zero"},
		{"at", " a:1 ", "a:1", ""}, {"at", "a:0x50", "", "no decimal"}, {"at", "a:65536", "", "up to"}, {"at", "http://a:1", "", "no URL"},
		{"file", "a|b", "", "only one value"}, {"file", "a|a", "a", ""}, {"int", "1|2", "2", "only the last counts"},
	} {
		cmd := new(cobra.Command)
		var said strings.Builder
		cmd.SetErr(&said)
		flags := cmd.Flags()
		flags.Int("int", 0, "")
		flags.Uint8("uint8", 0, "")
		flags.Uint16("uint16", 0, "")
		flags.Uint32("uint32", 0, "")
		flags.Uint64("uint64", 0, "")
		flags.IntSlice("ints", []int{4}, "")
		flags.StringSlice("names", nil, "")
		flags.StringToString("pairs", nil, "")
		flags.Duration("time", 0, "")
		flags.String("at", "", "a `HOST:PORT`")
		flags.String("file", "", "a `FILE`")
		ReadFlagsAsTyped(cmd)
		for text := range strings.SplitSeq(c.typed, "|") {
			if err := flags.Set(c.flag, text); err != nil {
				said.WriteString(err.Error())
			}
		}
		got := flags.Lookup(c.flag).Value.String()
		if c.want != "" && got != c.want || (said.Len() == 0) != (c.says == "") || !strings.Contains(said.String(), c.says) {
			t.Errorf("%+v gave %s, and said %q", c, got, &said)
		}
	}
}

func TestAMisplacedURLIsQuotedWithoutItsSecret(t *testing.T) {
	for _, url := range []string{"https://node.example/?key=s3cret", "http://u:s3cret@node.example", "postgres://node.example/s3cret"} {
		const advice = "give one such as https://example.org/path"
		got := redactURLs(`unknown command "`+url+`"; open `+url+`: `+advice, []string{"run", url})
		if strings.Contains(got, "s3cret") || !strings.Contains(got, "node.example") || !strings.HasSuffix(got, ": "+advice) {
			t.Error(got)
		}
	}
}
