package migrate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestAHistoryWithAFieldTwiceIsRefused(t *testing.T) {
	metadata := fmt.Sprintf(`"metadata": {"interchange_format_version": "5", "genesis_validators_root": "0x%064x"}`, 0)
	key := fmt.Sprintf(`"pubkey": "0x%x"`, make([]byte, len(tbls.PublicKey{})))
	blocks := `"signed_blocks": [{"slot": "9"}, {"slot": "1"}]`
	entry := "{" + key + ", " + blocks + "}"
	for rest, refused := range map[string]bool{
		`"data": [` + entry + `, ` + entry + `]`:                                      false,
		`"note": "\"data\": {\\", "note": {"data": 1}, "data": [` + entry + `]`:       false,
		`"data": [` + entry + `], "data": []`:                                         true,
		`"data": [` + entry + `], "DATA": []`:                                         true,
		`"data": [` + entry + `], "d\u0061ta" : []`:                                   true,
		`"data": [{` + key + `, ` + blocks + `, "signed_blocks": []}]`:                true,
		`"data": [{` + key + `, "signed_blocks": [{"slot": "9", "\u017flot": "1"}]}]`: true,
	} {
		_, err := ParseInterchange([]byte("{"+metadata+", "+rest+"}"), duty.Root{})
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "twice") {
			t.Errorf("%s: %v", rest, err)
		}
	}
}
