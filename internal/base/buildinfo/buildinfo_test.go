package buildinfo

import (
	"os"
	"regexp"
	"testing"
)

func TestEveryBuildNamesTheChangelogsRelease(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	latest := string(regexp.MustCompile(`(?m)^## (v\S+)`).FindSubmatch(changelog)[1])
	for module, want := range map[string]string{
		"v9.1.0":                                     "v9.1.0",
		"v9.1.0-rc.1+dirty":                          "v9.1.0-rc.1+dirty",
		"v0.0.0-20270108220000-83368aaf0123":         latest + "-83368aaf0123",
		"v0.2.1-0.20270108220000-83368aaf0123+dirty": latest + "-83368aaf0123+dirty",
		"(devel)":                                    latest + "-source",
		"":                                           latest + "-source",
	} {
		if got := Sanitise(nameOf(module)); got != want {
			t.Errorf("%q is named %s, want %s", module, got, want)
		}
	}
}
