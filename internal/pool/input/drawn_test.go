package input

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestNoLineOfAListIsDroppedOrMisreadInSilence(t *testing.T) {
	for text, want := range map[string]string{
		"0xKA\npubkey\n0xKB\n":                         "line 1 is no row",
		"17\nValidators:\n18\n":                        "line 1 is no row",
		"Validator 2027\npubkey\n0xKA\n":               "line 1 is no row",
		"indices: 0,\n1,\n2\n":                         "line 1 is no row",
		"0xKA,key\n0xKB,x\n":                           "line 1 is no row",
		"17,validator\n18,19\n":                        "line 1 is the header",
		"Node #1: 0xKA\n0xKB\n":                        "line 1: it holds a public key",
		"0xKA\n#N/A\n":                                 "line 2: it holds a spreadsheet's",
		"17\n#18\n":                                    "line 2: it holds a number",
		"0xKA, 0xKB, 17":                               "line 1: a number beside a key",
		"pubkey,index\n0xKA,0\n#REF!,1\n":              "line 3: it holds a spreadsheet's",
		"index,BLS key (hex)\n0,0xKA\n1,#N/A\n":        "line 3 has no public key",
		"pubkey,customer\n0xKA,#N/A\n":                 "line 2: its customer",
		"pubkey,pubkey\n0xKA,0xKB\n":                   "the column pubkey twice",
		"pubkey,note\n0xKA,\"a\n0xKB,b\"\n":            "line 2: a cell in quotes",
		"Validators\n\npubkey,customer\n0xKA,Acme\n":   "A=Acme",
		"Our validators 2027\npubkey\n0xKA\n":          "A",
		"As of 10 January 2027, 14:05\nindex\n17\n":    "17",
		"# 2 of them\nExported 2027-01-10\n17\n0xKA\n": "17 A",

		`{"data": [{"index": 0, "key": "0xKA"}], "meta": {"block": 7}}`:         "A",
		`[{"index": 0, "validator_index": 17, "public_key": "0xKA"}]`:           "A",
		`[{"index": 0, "validator_index": 17}]`:                                 "17",
		`{"data": [{"index": "17", "balance": "1"}]}`:                           "17",
		`{"validators": [{"pubkey": "0xKA"}], "data": [{"pubkey": "0xKB"}]}`:    "A B",
		`{"validators": [{"pubkey": "0xKA"}], "validators": [{"key": "0xKB"}]}`: "A B",
		`{"validators": [{"pubkey": "0xKA"}], "more": [{"pubkey": "0xKB"}]}`:    "a field that we do not know",
		`[{"index": 0, "bls": "0xKA"}]`:                                         "a field that we do not know",
		`[{"index": 0, "pubkey": "0xKA"}, {"index": 1, "pubkey": null}]`:        "validator 2 of its JSON has no public key",
		`{"distributed_validators": [{"distributed_public_key": "0xKA"}], "node_signatures": ["0x` + strings.Repeat("ab", 65) + `"], "fork": "0x1234"}`: "A",
		`["1,234"]`: "validator 1 of its JSON",
	} {
		all, err := Validators([]byte(expand(text)))
		if got := describe(all, err); got != want && (err == nil || len(want) < 8 || !strings.Contains(got, want)) {
			t.Errorf("%q gave %s, want %s", text, got, want)
		}
	}
}

// A form writes a validator's line, by its place, its index and its key.
type form struct{ header, row, footer string }

var forms = []form{
	{row: "%[3]s"}, {row: "%[2]d"}, {row: "%[2]d,%[3]s,32"},
	{header: "pubkey", row: "%[3]s"}, {header: "index;note", row: "%[2]d;rack A"}, {header: "pubkey,index,note", row: "%[3]s,%[2]d,rack A"},
	{header: "index\tBLS key (hex)", row: "%[1]d\t%[3]s"}, {header: "note,pubkey", row: "rack A,%[3]s"},
	{header: `{"data": [`, row: `{"index": %[1]d, "key": "%[3]s"},`, footer: "]}"},
	{header: "[", row: `{"index": %[1]d, "validator_index": %[2]d, "bls": "%[3]s"},`, footer: "]"},
}

// Each mishap takes a list's lines, the place of a row, and that row's validator as it is written.
var mishaps = []func(lines []string, row int, name string) []string{
	func(l []string, row int, name string) []string {
		l[row] = strings.Replace(l[row], name, "#N/A", 1)
		return l
	},
	func(l []string, row int, name string) []string {
		l[row] = strings.Replace(l[row], name, "Err:502", 1)
		return l
	},
	func(l []string, row int, name string) []string {
		l[row] = strings.Replace(l[row], name, name[:len(name)*2/3]+"…", 1)
		return l
	},
	func(l []string, row int, _ string) []string { l[row] = "Node #1: " + l[row]; return l },
	func(l []string, row int, _ string) []string { l[row] = "validators: " + l[row]; return l },
	func(l []string, row int, _ string) []string { l[row] = "#" + l[row]; return l },
	func(l []string, row int, _ string) []string { return slices.Insert(l, row, "Public keys") },
	func(l []string, row int, _ string) []string { l[0], l[row] = l[row], l[0]; return l },
	func(l []string, row int, _ string) []string { return slices.Insert(l, row, "") },
	func(l []string, _ int, _ string) []string { return slices.Insert(l, 0, "Our list") },
}

func TestADrawnListWithAMishapIsReadWholeOrRefused(t *testing.T) {
	random, read := rand.New(rand.NewPCG(1, 0)), 0
	for range 5000 {
		f, mishap := forms[random.IntN(len(forms))], mishaps[random.IntN(len(mishaps))]
		var lines, names []string
		for place := range 2 + random.IntN(4) {
			index, key := 1000+random.IntN(1e6), "0x"+strings.Repeat(fmt.Sprintf("%08x", 0xa0000000+random.IntN(1<<24)), 12)
			lines = append(lines, fmt.Sprintf(f.row, place, index, key))
			if names = append(names, key); !strings.Contains(f.row, "[3]") {
				names[place] = fmt.Sprint(index)
			}
		}
		row := random.IntN(len(lines))
		name := names[row]
		if f.header != "" {
			lines, row = slices.Insert(lines, 0, f.header), row+1
		}
		text := strings.TrimSuffix(strings.Join(mishap(lines, row, name), "\n"), ",") + f.footer
		all, err := Validators([]byte(text))
		if err != nil {
			continue
		}
		read++
		got := strings.Fields(describe(all, nil))
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(names))) {
			t.Fatalf("this list gave %v:\n%s", got, text)
		}
	}
	if read < 500 {
		t.Errorf("only %d lists were read", read)
	}
}

func TestAFolderOfKeystoresGivesOnlyItsBLSKeys(t *testing.T) {
	const keystore, secret = `{"crypto": {}, "pubkey": "KA"}`, "481516234211"
	for want, files := range map[string]map[string]string{
		"A, named like passwords": {"node.json": keystore, "node.txt": secret + "\n", "password": secret},
		"A, leanXMSS": {
			"keystore-1.json": keystore, "keystore-2.json": `{"crypto": {}, "scheme": "leanxmss", "pubkey": "00"}`,
			"keystore-2.xmsscache": "\x00", "signing_protection-2.json": `{"data": [{"pubkey": "0x00"}]}`,
		},
		"A B, ":                          {"a.json": keystore, "b.txt": "0xKB"},
		"may be a keystore's password, ": {"a.json": keystore, "pin": secret},
		"lists no validator, ":           {"keystore-0.txt": secret},
	} {
		dir := t.TempDir()
		for name, text := range files {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(expand(text)), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		all, notes, err := ReadLists(dir)
		got := describe(all, err)
		listed, noted, _ := strings.Cut(want, ", ")
		if got != listed && (err == nil || len(listed) < 8 || !strings.Contains(got, listed)) ||
			strings.Contains(got, secret) || !strings.Contains(strings.Join(notes, ""), noted) {
			t.Errorf("%v gave %s and %v, want %s", files, got, notes, want)
		}
	}
}
