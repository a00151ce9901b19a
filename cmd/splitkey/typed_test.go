package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAPoolsCommandKeepsWhatItDoesNotName(t *testing.T) {
	tier.Slow(t)
	tier.RealTime(t)
	s := newShell(t)
	s.runOperators("a", "b", "c", "d")
	s.formPool("p", "a", "b", "c", "d")
	own, zero, pools := "0x"+strings.Repeat("c5", 20), "0x"+strings.Repeat("00", 20), strings.ToLower(withdrawal)
	s.fails("pool plan --dir p --validators 1 --fee-recipient "+zero, "is zero")
	s.ok("pool plan --dir p --validators 01 --amount 032 --fee-recipient "+own, "1 validator of 32 ETH")
	s.ok("pool create --dir p"+guardianOf("p"), "")
	file, err := clusterfile.Load("p/cluster.json")
	s.must(err)

	policy := "pool policy --dir p" + guardianOf("p")
	ofKey := policy + " --from-epoch 5000 " + file.Validators[0].PublicKey.String()
	s.ok(ofKey+" --graffiti x", "5000: fee recipient "+own+`, graffiti "x"`)
	s.ok(ofKey+" --clear fee-recipient", "5000: fee recipient "+pools+`, graffiti "x"`)
	s.ok(ofKey+" --fee-recipient "+own, "5000: fee recipient "+own+`, graffiti "x"`)
	s.ok(ofKey+" --follow-pool", "5000: fee recipient "+pools+`, graffiti ""`)
	s.refuses(ofKey, []mistake{
		{"--fee-recipient " + zero, "is zero"},
		{"--fee-recipient " + own + " --fee-recipient " + pools, "only one value"},
		{"--clear builder", "fee-recipient or graffiti"},
	})
	s.refuses(policy, []mistake{
		{"--gas-limit 60", "from 30000000"},
		{"--gas-limit 2000000000", "to 1000000000"},
		{"--min-bid-gwei 50000000000000000", "give from"},
		{"--graffiti x --from-epoch 1800000000", "not a slot or a time"},
		{"--graffiti x --timeout 0s", "give from"},
		{"--graffiti x ,", "is empty"},
		{"--graffiti x --transactions=", "name a new file"},
		{"--graffiti x --transactions password", "exists already"},
		{"--graffiti x --transactions a.json --transactions b.json", "only one value"},
		{"--graffiti x --max-gas-price 0", "give from"},
		{"--graffiti x --max-gas-price 30000000000", "give from"},
	})
	s.ok(policy+" --gas-limit 0200000000 --builder-urls https://a.example,https://b.example/?key="+secret,
		`builders ["https://a.example" "https://b.example/?***"], gas limit 200000000`)

	s.ok("pool bar a,b, c;d --dir p"+guardianOf("p"), "a, b, c, d")
	s.ok("pool bar --lift a,b --dir p"+guardianOf("p"), "")

	rule := "pool rule --dir p" + guardianOf("p")
	s.fails(rule+" --after 9h", "name the spares")
	s.ok(rule+" --spares a --after 9h --pause 50h", "")
	s.ok(rule+" --spares b", "9h")
	s.ok(rule+" --after 7h", "50h")
}

func TestFilesAsWindowsSavesThem(t *testing.T) {
	s := newShell(t)
	s.ok(s.initPool("p"), "")
	for _, path := range []string{"password", "p/definition.json", "p/pool.yaml", "f1/record.json", "f1/config.yaml"} {
		s.write(path, "\ufeff"+strings.ReplaceAll(s.read(path), "\n", "\r\n"))
	}
	s.ok("serve --dir f1 p/definition.json", "now serves")
	s.ok("record --dir f1 --capacity 010", "capacity 10")
	s.write("p/pool.yaml", "beacon: "+s.beacon+"\n")
	s.write("exit.json", "\ufeff"+`{"message":{"epoch":"0","validator_index":"99"},"signature":"0x`+strings.Repeat("aa", 96)+`"}`)
	s.fails("pool broadcast --dir p exit.json", `To end 1 validator`)
}

// gate serves the shell's chain through a proxy. answer may return a status and a body in the chain's place.
func (s *shell) gate(answer func(*http.Request) (status int, body string)) string {
	chain, err := url.Parse(s.beacon)
	s.must(err)
	proxy := httputil.NewSingleHostReverseProxy(chain)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status, body := answer(r); status != 0 {
			_, _ = io.Copy(io.Discard, r.Body)
			http.Error(w, body, status)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	s.Cleanup(server.Close)
	return server.URL
}

func TestAKeyInANodesQueryIsSentAndNeverShown(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	hosted := s.gate(func(r *http.Request) (int, string) {
		if r.URL.Query().Get("key") != secret {
			return http.StatusForbidden, r.URL.String()
		}
		return 0, ""
	})
	s.fails(strings.Replace(initOperator("a"), "BEACON", hosted+"?key=x-"+secret, 1), "key=x-*******-*******")
	s.ok(strings.Replace(initOperator("a"), "BEACON", hosted+"/?key="+secret+",BEACON,", 1), "Made operator a")
	if said := s.run("doctor --quick --dir a", "", false); strings.Count(said, "is in sync") != 2 || strings.Contains(said, "status 403") {
		t.Errorf("want two nodes in sync:\n%s", said)
	}
}

func TestDoctorFindsAProxyThatRefusesLargeBlocks(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.newOperator("a")
	s.ok("doctor --quick --dir a", "takes requests of 8 MiB")
	t.Setenv("SPLITKEY_BEACON", s.gate(func(r *http.Request) (int, string) {
		if r.ContentLength > 1<<20 {
			return http.StatusRequestEntityTooLarge, ""
		}
		return 0, ""
	}))
	s.fails("doctor --quick --dir a", "client_max_body_size")
}

func TestSettingsAsPeopleTypeThem(t *testing.T) {
	s := newShell(t)
	t.Setenv("SPLITKEY_PASSWORD_FILE", "password\r")
	t.Setenv("SPLITKEY_STATUS_HOSTS", "a.example, b.example,")
	t.Setenv("SPLITKEY_LOG_LEVEL", "warn ")
	s.fails(initOperator("a")+" --pool-log-mib 0x10", "decimal")
	s.ok(initOperator("a")+" --pool-log-mib 010", "Made operator a")
	for _, want := range []string{"pool_log_mib: 10\n", "- a.example\n", "- b.example\n", "log_level: WARN"} {
		if saved := s.read("a/config.yaml"); !strings.Contains(saved, want) {
			t.Errorf("want %q in:\n%s", want, saved)
		}
	}
}

func TestARecordKeepsTheAddressesThatItsCommandDoesNotName(t *testing.T) {
	s := newShell(t)
	s.newOperator("a")
	const record = "record --dir a "
	s.ok(record+"--other-address 127.0.0.1:2,127.0.0.1:3", ": 127.0.0.1:1 and 127.0.0.1:2 and 127.0.0.1:3, ")
	s.ok(record+"--address 127.0.0.1:4", ": 127.0.0.1:4 and 127.0.0.1:2 and 127.0.0.1:3, ")
	s.ok(record+"--address 127.0.0.1:3", ": 127.0.0.1:3 and 127.0.0.1:2, ")
	s.fails(record+"--other-address 127.0.0.1:2,127.0.0.1:0x10", "no decimal number")
	s.fails(record+"--other-address ,", "give an address")
	s.ok(record+"--no-other-addresses", ": 127.0.0.1:3, ")
}

func TestANewGuardianKeepsAThresholdThatWasChosen(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.runOperators("a", "b", "c", "d")
	var keys []string
	for _, holder := range strings.Fields("g1 g2 g3 g4") {
		keys = append(keys, strings.Fields(s.run("pool guardian-key"+guardianOf(holder), "0x", false))[0])
	}
	list := func(keys []string) string { return strings.Join(keys, ",") }
	s.ok(initPoolOf("p", "a", "b", "c", "d")+" --guardian-threshold 3 --guardian-key "+list(keys[:3]), "")
	s.serve("p", "a", "b", "c", "d")
	s.fails("pool guardian --dir p --keys "+list(keys), "give --threshold")
	s.fails("pool guardian --dir p --draft d.json --keys "+list(keys[1:]), "pool sign")
	s.ok("pool sign d.json --yes"+guardianOf("g1"), "3 of")
}

func TestDoctorCallsNoSizeGoodThatDidNotReachTheNode(t *testing.T) {
	tier.RealTime(t)
	s := newShell(t)
	s.newOperator("a")
	for _, status := range []int{http.StatusForbidden, http.StatusBadGateway} {
		t.Setenv("SPLITKEY_BEACON", s.gate(func(r *http.Request) (int, string) {
			if r.ContentLength > 1<<20 {
				return status, ""
			}
			return 0, ""
		}))
		s.ok("doctor --quick --dir a", "did not get through")
	}
}

func TestABadValueOfAFlagIsARefusedCommandLine(t *testing.T) {
	s := newShell(t)
	for _, line := range []string{"status --slot 0x10", "status --validator -1", "run --pool-log-mib 0x10", "run --log-level loud"} {
		s.script(line, "error.code=usage")
	}
}
