package input

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/allocation"
)

var (
	keyA, keyB, share = strings.Repeat("a1", 48), strings.Repeat("b2", 48), strings.Repeat("c3", 48)
	expand            = strings.NewReplacer("KA", keyA, "KB", keyB, "SHARE", share).Replace
)

// lists maps a file to its validators, or to a part of its error.
var lists = map[string]string{
	"0xKA\n0xKB\n": "A B",
	"\ufeff# from the old setup\r\nKA\r\n\r\n0XKB  # the last\r\n": "A B",
	"0xKA, 0xKB":                                        "A B",
	"Our validators\n\n17\n18\n":                        "17 18",
	"Our validators 2027\n\n17\n18\n":                   "line 1 is no row",
	"17,18 19":                                          "17 18 19",
	"- \"0xKA\"\n- 17\n":                                "A 17",
	"17,0xKA,32,active\n18,0xKB,32,x\n":                 "A B",
	"0xKA 0x1111111111111111111111111111111111111111\n": "A",

	"Export\nIndex;Public Key;Customer\n0;0xKA;Acme  Ltd\n;;\n1;0xKB;\n": "A=Acme Ltd B",
	"validator_index,balance\n17,32\n# gone\n18,32\n":                    "17 18",
	"index,BLS key (hex)\n0,0xKA\n":                                      "A",
	";pubkey\n0;0xKA\n":                                                  "A",
	"pubkey\n'0xKA\n":                                                    "A",

	`["0xKA", 17, "18"]`: "A 17 18",
	`[123,456]`:          "123 456",
	`[{"pubkey": "KA", "amount": 32000000000}, {"pubkey": "KB"}]`:                               "A B",
	`{"data": [{"validating_pubkey": "0xKA", "readonly": false}]}`:                              "A",
	`{"finalized": false, "data": [{"index": "17", "validator": {"pubkey": "0xKA"}}]}`:          "A",
	`{"data": {"index": "17", "validator": {"pubkey": "0xKA"}}}`:                                "A",
	`{"version": "v3", "data": {"publicKey": "0xKA", "shares": {"publicKeys": ["0xSHARE"]}}}`:   "A",
	`{"version": "v2", "data": {}, "payload": {"readable": {"publicKey": "0xKA"}, "raw": "0"}}`: "A",
	`{"version": "v1.1.0", "shares": [{"data": {"publicKey": "0xKA", "operators": [{"id": 1, "operatorKey": "LS0t"}]},
		"payload": {"publicKey": "0xKA", "sharesData": "0xSHARE"}}, {"payload": {"publicKey": "0xKB"}}]}`: "A B",
	`{"cluster_definition": {"validators": [{"withdrawal_address": "0x11"}]}, "distributed_validators": [
		{"distributed_public_key": "0xKA", "public_shares": ["0xSHARE"], "partial_deposit_data": [{"pubkey": "0xKA"}]}]}`: "A",

	"":                           "lists no validator",
	"pubkey,customer\n":          "lists no validator",
	`{"operators": []}`:          "lists no validator",
	`{"validators": [{"x": 1}]}`: "validator 1 of its JSON",
	`{"shares": [{"payload": `:   "not JSON",
	"0xKA\n0xKBb\n":              "line 2: it is neither",
	"0xKAa\n0xKB\n":              "line 1: it is neither",
	"0xKA 0xKBb\n":               "line 1: it is neither",
	"17\nTotal 1\n":              "line 2: it is neither",
	"1.23457E+06\n17\n":          "line 1: it is neither",
	"100-163\n":                  "line 1: it is neither",
	"1,234,567\n":                "one index or several",
	"17,32\n18,32\n":             "line 1 has several numbers",
	"index\n1,234\n":             "line 2: it has 2 cells",
	"index,note\n\"1,234\",x\n":  "line 2: it is neither",
	"pubkey,customer\n0xKA,a,b":  "line 2: it has 3 cells",
}

func describe(all []Listed, err error) string {
	if err != nil {
		return err.Error()
	}
	var words []string
	for _, l := range all {
		word := fmt.Sprint(l.Index)
		if l.HasKey() {
			word = strings.NewReplacer("0x"+keyA, "A", "0x"+keyB, "B").Replace(l.Key.String())
		}
		words = append(words, strings.TrimSuffix(word+"="+l.Customer, "="))
	}
	return strings.Join(words, " ")
}

func TestAListIsReadAsItsProgramKeepsItOrItsErrorNamesTheCause(t *testing.T) {
	for text, want := range lists {
		all, err := Validators([]byte(expand(text)))
		if got := describe(all, err); got != want && (err == nil || len(want) < 8 || !strings.Contains(got, want)) {
			t.Errorf("%q gave %s, want %s", text, got, want)
		}
	}
}

func TestAFolderOfListsIsReadWhole(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"a.txt": "0xKA", "b.json": "[17]", ".DS_Store": "\x00"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(expand(text)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	all, _, err := ReadLists(dir)
	if got := describe(all, err); got != "A 17" {
		t.Error(got)
	}
}

func FuzzValidators(f *testing.F) {
	for text := range lists {
		f.Add([]byte(expand(text)))
	}
	f.Fuzz(func(t *testing.T, contents []byte) {
		allocation.Check(t, contents, func() { _, _ = Validators(contents) })
	})
}
