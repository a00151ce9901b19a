package beacon

import (
	"strings"
	"testing"
)

func TestOneNodeUnderTwoURLsCountsOnce(t *testing.T) {
	for urls, want := range map[string]int{
		"http://a:5052 http://a:5052/":                           1,
		"http://a:5052 HTTP://user:key@A.:5052/eth#clock=off":    1,
		"https://a https://a:443":                                1,
		"localhost:5052 http://127.0.0.1:5052 http://[::1]:5052": 1,
		"http://a:5052 http://a:5053":                            2,
		"http://a:5052 http://b:5052":                            2,
	} {
		if got := CountServers(strings.Fields(urls)); got != want {
			t.Errorf("%s: got %d, want %d", urls, got, want)
		}
	}
}
