package known

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// The two headings of docs/limits.md under which bugs are listed.
const (
	knownIssues = "Known issues"
	incurable   = "What no program can cure"
)

var (
	repository = os.DirFS("../../..")
	idsOfALine = regexp.MustCompile(`(?m)^- .*<!-- ([\w ]+) -->$`)
)

func TestTheLimitsListExactlyTheMarkedBugs(t *testing.T) {
	listed := listedBugs(t, knownIssues, incurable)
	marked, markedByChance := markedBugs(t)
	for _, id := range listed {
		if marked[id] == "" {
			t.Errorf("docs/limits.md lists %s, and no test is marked with known.Bug for it", id)
		}
	}
	maps.Copy(marked, markedByChance)
	for id, file := range marked {
		if !slices.Contains(listed, id) {
			t.Errorf("%s marks a test as showing %s, which docs/limits.md does not list", file, id)
		}
	}
}

func TestTheREADMEListsTheSameBugs(t *testing.T) {
	for line := range strings.Lines(section(t, "README.md", knownIssues)) {
		if strings.HasPrefix(line, "- ") && !idsOfALine.MatchString(line) {
			t.Errorf("this line must end in its bugs' ids, as in `<!-- M4 M200 -->`: %s", line)
		}
	}
	for ofREADME, ofLimits := range map[string]string{knownIssues: knownIssues, "Limits": incurable} {
		var inREADME []string
		for _, line := range idsOfALine.FindAllStringSubmatch(section(t, "README.md", ofREADME), -1) {
			inREADME = append(inREADME, strings.Fields(line[1])...)
		}
		slices.Sort(inREADME)
		if listed := slices.Sorted(slices.Values(listedBugs(t, ofLimits))); !slices.Equal(inREADME, listed) {
			t.Errorf("the lists differ:\nREADME.md, %s: %v\ndocs/limits.md, %s: %v", ofREADME, inREADME, ofLimits, listed)
		}
	}
}

func TestEachListedBugHasItsEntryInTheJournal(t *testing.T) {
	for _, id := range listedBugs(t, knownIssues, incurable) {
		if !strings.HasPrefix(read(t, "journal/bugs/"+id+".md"), "# "+id+": ") {
			t.Errorf("journal/bugs/%s.md does not begin with the title `# %s: ...`", id, id)
		}
	}
}

func read(t *testing.T, file string) string {
	text, err := fs.ReadFile(repository, file)
	if err != nil {
		t.Error(err)
	}
	return string(text)
}

// section returns what stands under a heading of a document.
func section(t *testing.T, file, heading string) string {
	_, text, found := strings.Cut(read(t, file), "\n## "+heading+"\n")
	if !found {
		t.Fatalf("%s has no heading %q", file, heading)
	}
	text, _, _ = strings.Cut(text, "\n## ")
	return text
}

// listedBugs returns the ids under some headings of the limits. Each is a table's row that ends in a comment, as in "<!-- M4 --> |".
func listedBugs(t *testing.T, headings ...string) (ids []string) {
	var text string
	for _, heading := range headings {
		text += section(t, "docs/limits.md", heading)
	}
	for _, entry := range regexp.MustCompile(`(?m)^[-|] .*?(?:<!-- (\w+) --> \|)?$`).FindAllStringSubmatch(text, -1) {
		switch id := entry[1]; {
		case strings.HasPrefix(entry[0], "| What happens |"):
		case id == "" || slices.Contains(ids, id):
			t.Errorf("this entry must end in its bug's id, as in `<!-- M4 --> |`, and be the only one: %s", entry[0])
		default:
			ids = append(ids, id)
		}
	}
	return ids
}

// markedBugs returns a file for each bug that is marked with Bug, and for each that is marked with BugByChance.
func markedBugs(t *testing.T) (always, byChance map[string]string) {
	always, byChance = map[string]string{}, map[string]string{}
	call := regexp.MustCompile(`(?m)^\s*known\.Bug(ByChance)?\((?:t, "(\w+)")?`)
	visit := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, "_test.go") {
			return err
		}
		for _, mark := range call.FindAllStringSubmatch(read(t, file), -1) {
			switch id := mark[2]; {
			case id == "":
				t.Errorf("%s: a mark must spell its bug out, as in known.Bug(t, \"M4\", ...)", file)
			case mark[1] == "":
				always[id] = file
			default:
				byChance[id] = file
			}
		}
		return nil
	}
	for _, dir := range []string{"cmd", "e2e", "internal"} {
		if err := fs.WalkDir(repository, dir, visit); err != nil {
			t.Fatal(err)
		}
	}
	return always, byChance
}
