package beacon

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAnAddressesQueryJoinsTheRequests(t *testing.T) {
	a, err := parseAddress("https://node/path/?key=k" + ClockOffMark)
	if got := a.urlOf("/x") + " " + a.urlOf("/x?slot=1"); err != nil || got != "https://node/path/x?key=k https://node/path/x?slot=1&key=k" {
		t.Error(got, err)
	}
}

func TestBadAddress(t *testing.T) {
	for _, address := range []string{"", "localhost:5052", "ftp://node", "http://", "http://node#a=b", "http://a,b"} {
		if _, err := New(address); err == nil {
			t.Errorf("took %q", address)
		}
	}
}

func TestBadAttestationData(t *testing.T) {
	tier.RealTime(t)
	data := func(slot, index int) string {
		return fmt.Sprintf(`{"data":{"slot":"%d","index":"%d","beacon_block_root":"%v"}}`, slot, index, duty.Root{1})
	}
	for answer, good := range map[string]bool{
		data(7, 0): true, data(8, 0): false, data(7, 1): false, `{"data":null}`: false, `{"data":{"slot":"7"}}`: false,
		strings.Replace(data(7, 0), "{", `{"execution_optimistic":true,`, 1): false,
		"<html>": false, data(7, 0) + strings.Repeat(" ", maxAnswer): false,
	} {
		c := replay(t, exchange{Method: "GET", URI: "/eth/v1/validator/attestation_data?slot=7&committee_index=0", Resp: []byte(answer)})
		if _, err := c.Fetch(t.Context(), duty.Query{Kind: duty.KindAttestation, Slot: 7}); (err == nil) != good {
			t.Errorf("%.100s: %v", answer, err)
		}
	}
}

var testValidators = []FollowedValidator{{Index: 1, PublicKey: tbls.PublicKey{1}}}

func dutyJSON(key byte, validator, slot uint64) string {
	return fmt.Sprintf(`{"pubkey":"%v","validator_index":"%d","slot":"%d"}`, tbls.PublicKey{key}, validator, slot)
}

func TestDutiesAreChecked(t *testing.T) {
	const refused = -1
	source := dutySource{nil, &duty.Chain{SlotsPerEpoch: 4}, newValidatorSet(testValidators)}
	for name, test := range map[string]struct {
		kind duty.Kind
		data []string
		want int
	}{
		"another epoch":      {duty.KindAttestation, []string{dutyJSON(1, 1, 8)}, refused},
		"another key":        {duty.KindProposal, []string{dutyJSON(2, 1, 5)}, 0},
		"a strange attester": {duty.KindAttestation, []string{dutyJSON(2, 2, 5)}, refused},
		"a strange proposer": {duty.KindProposal, []string{dutyJSON(2, 2, 5)}, 0},
		"a repeat":           {duty.KindAttestation, []string{dutyJSON(1, 1, 5), dutyJSON(1, 1, 5)}, 1},
		"asked twice":        {duty.KindAttestation, []string{dutyJSON(1, 1, 5), dutyJSON(1, 1, 6)}, 2},
	} {
		list, err := source.parse(listID{test.kind, 1}, 4, 7, []byte(`{"data":[`+strings.Join(test.data, ",")+`]}`))
		got := len(list.duties)
		if err != nil {
			got = refused
		}
		if got != test.want {
			t.Errorf("%s: %v, %v", name, list, err)
		}
	}
}

const someEvents = ":\n\nevent: block\ndata: {\"slot\":\"9\"}\n\nevent:head\r\ndata:{\"slot\":\r\ndata: \"10\"}\r\n\r\n" +
	"event: head\ndata: {\"slot\":\"11\"}\n\nevent: head\ndata: {\"slot\":\"12\"}\n"

func TestReadHeads(t *testing.T) {
	var slots []duty.Slot
	_ = readEvents(strings.NewReader(someEvents), func(h head) { slots = append(slots, h.Slot) }, func(duty.Root) {})
	if !slices.Equal(slots, []duty.Slot{10, 11}) {
		t.Errorf("got %v", slots)
	}
	if err := readEvents(strings.NewReader(strings.Repeat("data: x\n", maxEvent)), nil, func(duty.Root) {}); errors.Is(err, io.ErrUnexpectedEOF) {
		t.Error("read an endless event to its end")
	}
}

func FuzzAnswers(f *testing.F) {
	f.Add([]byte(someEvents))
	f.Add([]byte(`{"data":[` + dutyJSON(1, 1, 5) + `]}`))
	f.Add([]byte(`{"data":[{"pubkey":"` + tbls.PublicKey{1}.String() + `","validator_index":"1","validator_sync_committee_indices":["511"]}]}`))
	f.Add([]byte(`{"data":{"block":{"slot":"1","body":null},"kzg_proofs":[],"blobs":[]}}`))
	f.Add([]byte(`{"data":{"aggregation_bits":"0x07","data":null,"signature":"0x","committee_bits":"0x01"}}`))
	f.Add([]byte(`{"data":{"SLOT_DURATION_MS":"1","SLOTS_PER_EPOCH":"1","FULU_FORK_VERSION":"0x00000000"}}`))
	source := dutySource{nil, &duty.Chain{SlotsPerEpoch: 4, SyncCommitteeSize: 512, SyncPeriod: 2}, newValidatorSet(testValidators)}
	f.Fuzz(func(t *testing.T, body []byte) {
		bounded := func(decode func()) { allocation.CheckWith(t, answerAllowance, body, decode) }
		bounded(func() { _ = readEvents(bytes.NewReader(body), func(head) {}, func(duty.Root) {}) })
		bounded(func() { _, _ = source.parse(listID{duty.KindAttestation, 1}, 4, 7, body) })
		for _, parse := range []parser{parseAttestation, parseHead, parseAggregate, parseContribution} {
			bounded(func() { _, _ = parse.run(queryAnswer{body: body}) })
		}
		for _, content := range []string{contentJSON, contentSSZ} {
			for _, blinded := range []string{"false", "true"} {
				header := http.Header{"Content-Type": {content}, blindedHeader: {blinded}}
				bounded(func() { _, _ = parser(parseBlock).run(queryAnswer{body: body, header: header}) })
			}
		}
		s, _ := parseData[spec](body)
		claim, err := newClaim(genesis{Time: 1}, s, []fork{{}})
		if chain := duty.NewChain(claim.Network, claim.Spec); err == nil && (chain.Deadline <= 0 || chain.Deadline > chain.SlotLength) {
			t.Errorf("took %+v", chain)
		}
		for _, kind := range []duty.Kind{duty.KindAttestation, duty.KindSyncMessage} {
			list, _ := source.parse(listID{kind, 1}, 4, 7, body)
			for _, d := range list.duties {
				if d.Validator != 1 || d.Slot/4 != 1 || d.Subnets >= 1<<duty.SyncSubnets {
					t.Errorf("took %+v", d)
				}
			}
		}
	})
}
