package txmss

import (
	"maps"
	"testing"
)

func TestALeaverAndALaterLiarLackANewKeyOfEachKind(t *testing.T) {
	dealt := must(Deal(Terms{Layout: Layout{Leaves: 1}}, DrawKey, func(*Entry) error { return nil }))
	for left := range Seat(Members) {
		coins, veils := Keys{}, Keys{}
		for seat, old := range dealt.Secrets {
			if Seat(seat) == left {
				continue
			}
			renewed := old.Reseated(left, 1)
			for lacking := range renewed.Coins {
				if known, has := coins[lacking]; has && (known != renewed.Coins[lacking] || veils[lacking] != renewed.Veils[lacking]) {
					t.Fatalf("the members that stay differ on the keys that %04b lacks", lacking)
				}
			}
			maps.Copy(coins, renewed.Coins)
			maps.Copy(veils, renewed.Veils)
		}
		for liar := range Seat(Members) {
			both := dealt.Secrets[left].For(left)
			maps.Copy(both.Masks, dealt.Secrets[liar].Masks)
			maps.Copy(both.Coins, dealt.Secrets[liar].Coins)
			maps.Copy(both.Veils, dealt.Secrets[liar].Veils)
			if found := both.Reseated(left, 1); found.Coins[1<<liar] == coins[1<<liar] || found.Veils[1<<liar] == veils[1<<liar] {
				t.Errorf("the leaver of seat %d and the liar in seat %d have all keys of a kind", left, liar)
			}
		}
	}
}

func TestAProofNeedsTheKeysInCommonAndIsNoEcho(t *testing.T) {
	s := must(Deal(Terms{Layout: Layout{Leaves: 1}}, DrawKey, func(*Entry) error { return nil })).Secrets
	proof := s[0].Masks.Prove(0, 1, Key{1})
	if proof != s[1].Masks.Prove(0, 1, Key{1}) {
		t.Error("a true proof fails")
	}
	if proof == s[2].Masks.Prove(0, 1, Key{1}) || proof == s[1].Masks.Prove(1, 0, Key{1}) || proof == s[0].Masks.Prove(0, 1, Key{2}) {
		t.Error("another seat, the verifier itself or an earlier challenge gives the proof")
	}
}

func TestALaterMoveGivesAnEarlierLeaverNoKeyBack(t *testing.T) {
	s := must(Deal(Terms{Layout: Layout{Leaves: 1}}, DrawKey, func(*Entry) error { return nil })).Secrets
	const leaver, nextLeaver, liar, stayer = 0, 1, 2, 3
	truth := s[stayer].Reseated(leaver, 1).Reseated(nextLeaver, 2)
	found := s[leaver].Reseated(leaver, 1).Reseated(nextLeaver, 2) // it has the second move's mask key
	if found.Coins[1<<liar] == truth.Coins[1<<liar] || found.Veils[1<<liar] == truth.Veils[1<<liar] {
		t.Error("the first leaver has the keys that the liar lacks")
	}
}
