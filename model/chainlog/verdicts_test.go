package chainlog

import (
	"fmt"
	"testing"
)

func TestOverrulings(t *testing.T) {
	for f := 1; f <= 2; f++ {
		t.Run(fmt.Sprint("f=", f), func(t *testing.T) {
			expect(t, "2f old members", overrulings{f: f, old: 2 * f}, holds)
			expect(t, "f old members and f liars", overrulings{f: f, liars: f, old: f}, holds)
			expect(t, "old members that sign", overrulings{f: f, old: 3 * f}, joinsItsCommittee)
			expect(t, "fewOverrule", overrulings{f: f, old: 2 * f, fewOverrule: true}, staysRefused)
			expect(t, "open: 2f+1 are old or lie", overrulings{f: f, liars: f, old: f + 1}, staysRefused)
		})
	}
}

func TestHearsay(t *testing.T) {
	for f := 1; f <= 2; f++ {
		t.Run(fmt.Sprint("f=", f), func(t *testing.T) {
			expect(t, "2f old members", hearsay{f: f, old: 2 * f}, holds)
			expect(t, "f old members and f liars", hearsay{f: f, liars: f, old: f}, holds)
			expect(t, "no old member", hearsay{f: f}, joinsOnHearsay)
			expect(t, "keepsOwnSource", hearsay{f: f, liars: f, keepsOwnSource: true}, keepsLateSource)
			expect(t, "trustsOldVerdicts", hearsay{f: f, old: 2 * f, trustsOldVerdicts: true}, staysRefused)
			expect(t, "secondedBy2f", hearsay{f: f, old: 2 * f, secondedBy2f: true}, staysRefused)
			expect(t, "secondsOwnSource", hearsay{f: f, old: 2 * f, secondsOwnSource: true}, keepsLateSource)
			expect(t, "trustsUpgraded", hearsay{f: f, old: 2 * f, trustsUpgraded: true}, staysRefused)
			expect(t, "open: 2f+1 are old or lie", hearsay{f: f, liars: f, old: f + 1}, staysRefused)
		})
	}
}
