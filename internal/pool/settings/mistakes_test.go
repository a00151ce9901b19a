package settings

import (
	"strings"
	"testing"
)

func TestASlipInAFileNeverMakesAnotherCustomer(t *testing.T) {
	for row, want := range map[string]string{
		"K2,Stone, Ada,":                       "line 2: it has 4 cells",
		`K2,"Stone, Ada",`:                     `2 customer "Stone, Ada"`,
		"K2,#N/A,":                             "spreadsheet's error",
		"K2,#NV,":                              "spreadsheet's error",
		"K2,#¡VALOR!,":                         "spreadsheet's error",
		"K2,Err:502,":                          "spreadsheet's error",
		"K2,,#DIV/0!":                          "line 2, graffiti:",
		"K2,'#N/A,":                            `2 customer "#N/A"`,
		"K2,#17,#staking":                      `2 customer "#17"; 2 graffiti "#staking"`,
		"K2,Acme\u00a0 Ltd,":                   `2 customer "Acme Ltd"`,
		"K2,\u200eAc\u00adme\u200d Ltd\u200b,": `2 customer "Acme Ltd"`,
		"K2,\u0645\u200c\u0646,":               "2 customer \"\u0645\\u200c\u0646\"", // the joiner changes how Persian looks
	} {
		if got := compare("pubkey,customer,graffiti\n" + row); !strings.Contains(got, want) {
			t.Errorf("%q gave %s, want %s", row, got, want)
		}
	}
}

func TestNoRowOfAFileIsPassedOverInSilence(t *testing.T) {
	for file, want := range map[string]string{
		"K2,Bell\npubkey,customer\nK1,Acme":                "error: line 1 is no row",
		"pubkey,customer\nK1,Acme\n#N/A,Bell":              "line 3, pubkey: it is no validator's",
		"pubkey,customer,note\nK1,Acme,\"a\nK2,Bell,b\"\n": "line 2: a cell in quotes",
	} {
		if got := compare(file); !strings.HasPrefix(got, want) {
			t.Errorf("%q gave %s, want %s", file, got, want)
		}
	}
}
