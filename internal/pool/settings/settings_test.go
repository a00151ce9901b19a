package settings

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

var present = []Row{
	{Key: tbls.PublicKey{0xa1}, Customer: "Acme", Own: manifest.OwnPolicy{FeeRecipient: duty.Address{0xab}, Graffiti: "hi"}},
	{Key: tbls.PublicKey{0xa2}},
	{Key: tbls.PublicKey{0xa3}, HasLeft: true},
}

// compare returns a file's changes, its problems or its error as text. In the file, K1 to K4 stand for keys.
func compare(file string) string {
	for i := range byte(4) {
		file = strings.ReplaceAll(file, fmt.Sprint("K", i+1), tbls.PublicKey{0xa1 + i}.String())
	}
	d, err := Compare(strings.NewReader(file), present)
	if err != nil {
		return "error: " + err.Error()
	}
	var said []string
	for _, c := range d.Changes {
		said = append(said, fmt.Sprintf("%d %s %q", c.Line, c.Column, c.To))
	}
	for _, p := range d.Problems {
		said = append(said, p.String())
	}
	return strings.Join(said, "; ")
}

func TestAFileIsReadAsPeopleSaveIt(t *testing.T) {
	for file, want := range map[string]string{
		"pubkey,gas_limit\rK1,\rK2,3.6000000E+07\r":                                  `3 gas_limit "36000000"`,
		"pubkey,customer\nK1,Acme\nK2,Bell":                                          `3 customer "Bell"`,
		"pubkey,customer\nK2,Zoe\u0308":                                              `2 customer "Zoë"`,
		"pubkey,graffiti\nK1,\n":                                                     `2 graffiti ""`,
		"\ufeffsep=;\r\nOur validators\r\n\r\nCustomer;Public Key\r\n#1;K2\r\n;\r\n": `5 customer "#1"`,
		"pubkey\tnotes\tGas Limit\n# old\nK2\ta, b\t36,000,000\n":                    `3 gas_limit "36000000"`,
		"pubkey;gas_limit\nK1;36.000.000\nK2;45000000.0":                             `2 gas_limit "36000000"; 3 gas_limit "45000000"`,
		"pubkey, builders, customer\nK1, FALSE, \"A, B\"\nK2, yes , ":                `2 customer "A, B"; 2 builders "no"; 3 builders "yes"`,
		"pubkey,fee_recipient\nK1,0xAB" + strings.Repeat("0", 38):                    ``,
		"pubkey,customer,graffiti\nK3,'=Bell,gone":                                   `2 customer "=Bell"`,
		"pubkey,note,customer\nK1,\"two\nlines\",Acme\nK2,,007":                      `4 customer "007"`,
	} {
		if got := compare(file); got != want {
			t.Errorf("%q gave %s, want %s", file, got, want)
		}
	}
}

func TestEachBadRowIsRefusedByItsLine(t *testing.T) {
	for file, want := range map[string]string{
		"":                                                      "error: it has no header",
		"K1,Acme":                                               "error: it has no header",
		"pubkey,customer,Customer":                              "error: line 1 has the column customer twice",
		"pubkey,fee_recipent\nK1,":                              `error: line 1 has the column "fee_recipent"`,
		"pubkey,remark\nK1,Bell":                                "error: line 1 has none of the columns",
		"pubkey,customer\nK2,Bell\nK1":                          "line 3: it has 1 cells",
		"pubkey,customer\nK1,Acme, Inc":                         "line 2: it has 3 cells",
		"pubkey,customer\nK1,\"Acme\nK2,Bell":                   "line 2: extraneous or missing",
		"pubkey,customer\n0xa1,Bell":                            "line 2, pubkey: it is no validator's public key",
		"customer,pubkey\n#1,0xa1":                              "line 2, pubkey: it is no validator's public key",
		"pubkey,customer\nK4,Bell":                              "line 2, pubkey: 0xa4",
		"pubkey,customer\nK1,Acme\nK1,Bell":                     "line 3, pubkey: line 2 has this validator too",
		"pubkey,customer\nK1,M\xfcller":                         "line 2, customer: it is not UTF-8",
		"pubkey,gas_limit\nK1,3.6E+07":                          `line 2, gas_limit: "3.6E+07": write a whole number`,
		"pubkey,gas_limit\nK1,3600000":                          `line 2, gas_limit: "3600000": give from`,
		"pubkey,builders\nK1,maybe":                             "line 2, builders: write yes, no",
		"pubkey,builders\nK1,https://b.example?***":             "line 2, builders: *** stands for",
		"pubkey,graffiti\nK1," + strings.Repeat("é", 17):        "line 2, graffiti: ",
		"pubkey,fee_recipient\nK1,0x" + strings.Repeat("0", 40): "line 2, fee_recipient: ",
		"pubkey,fee_recipient\nK1,0x5aAec6053F3E94C9b9A09f33669435E7Ef1BeAed": "line 2, fee_recipient: ",
	} {
		if got := compare(file); !strings.HasPrefix(got, want) {
			t.Errorf("%q gave %s, want %s", file, got, want)
		}
	}
}

func FuzzAListingChangesNothing(f *testing.F) {
	for _, text := range []string{
		"=1+1", "+1", "-1", "@A1", "'", "'=x", "''", "a;=1", "007", "TRUE", "Mar 1", " a ", "\t=1", "a\r\nb", "a\n", `"`, `a","b`, "#", "\ufeff",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		own := manifest.OwnPolicy{Graffiti: text, Builder: manifest.UsesBuilders, Builders: "https://b.example/?key=1", GasLimit: 5}
		rows := append([]Row{{Key: tbls.PublicKey{1}, Customer: text, Own: own}}, present...)
		var file bytes.Buffer
		if err := Write(&file, rows); err != nil {
			t.Fatal(err)
		}
		if d, err := Compare(bytes.NewReader(file.Bytes()), rows); err != nil || d.Rows != len(rows) || len(d.Changes)+len(d.Problems) > 0 {
			t.Errorf("%q gave %+v, %v", &file, d, err)
		}
	})
}
