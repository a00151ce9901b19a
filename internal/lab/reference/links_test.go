package reference

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan     = regexp.MustCompile("`[^`\n]*`")
	headingLine  = regexp.MustCompile(`(?m)^#+ (.*)$`)
	linkInText   = regexp.MustCompile(`\]\([^)]*\)`)
	linkTarget   = regexp.MustCompile(`(?:\]\(|href="|src=")([^)"\s]+)[)"]`)
	pageInSource = regexp.MustCompile(`\bdocs/[-a-z/]+\.md(?:#[-a-z0-9]+)?`)
)

// notOurs are the folders at the top that builds and runs leave behind.
var notOurs = []string{".git", "bin", "dist", "runs"}

func TestEveryLinkAndAnchorResolves(t *testing.T) {
	for _, broken := range brokenLinks(t, os.DirFS(root(t))) {
		t.Error(broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	got := brokenLinks(t, fstest.MapFS{
		"README.md": {Data: []byte("[a](sub/a.md#its-pool-stop) [b](sub/a.md#its-pool-stop-1) [c](https://example.org) `[d](no)`\n" +
			"[e](sub/a.md#a-comment) [f](sub/b.md) [g](#nowhere) <img src=\"lost.png\">")},
		"sub/a.md": {Data: []byte("## It's `pool stop`\n```\n# a comment\n```\n## It's `pool stop`\n[up](../README.md)")},
		"main.go":  {Data: []byte("// See docs" + "/gone.md.")},
	})
	want := []string{
		"README.md: sub/a.md#a-comment: no such heading",
		"README.md: sub/b.md: no such file",
		"README.md: #nowhere: no such heading",
		"README.md: lost.png: no such file",
		"main.go: docs" + "/gone.md: no such file",
	}
	if !slices.Equal(got, want) {
		t.Errorf("it found %q", got)
	}
}

// brokenLinks checks the links of every Markdown file, and each mention of a page in the code and in the deployed files.
func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	check := func(file, base, target string) {
		name, fragment, _ := strings.Cut(target, "#")
		page := file
		if name != "" {
			page = path.Join(base, name)
		}
		if _, err := fs.Stat(tree, page); err != nil {
			broken = append(broken, fmt.Sprintf("%s: %s: no such file", file, target))
		} else if fragment != "" && path.Ext(page) == ".md" && !slices.Contains(anchorsOf(read(t, tree, page)), fragment) {
			broken = append(broken, fmt.Sprintf("%s: %s: no such heading", file, target))
		}
	}
	visit := func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (slices.Contains(notOurs, file) || entry.Name() == "node_modules"):
			return fs.SkipDir
		case path.Ext(file) == ".md":
			prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(read(t, tree, file), ""), "")
			for _, match := range linkTarget.FindAllStringSubmatch(prose, -1) {
				if !strings.Contains(match[1], ":") {
					check(file, path.Dir(file), match[1])
				}
			}
		case slices.Contains([]string{".go", ".sh", ".yaml", ".service", ".sol", ".pml"}, path.Ext(file)) || file == "Makefile":
			for line := range strings.Lines(read(t, tree, file)) {
				if !strings.Contains(line, ".md") { // far quicker than the pattern
					continue
				}
				for _, target := range pageInSource.FindAllString(line, -1) {
					check(file, ".", target)
				}
			}
		}
		return nil
	}
	if err := fs.WalkDir(tree, ".", visit); err != nil {
		t.Fatal(err)
	}
	return broken
}

func anchorsOf(page string) (anchors []string) {
	seen := map[string]int{}
	for _, heading := range headingLine.FindAllStringSubmatch(codeBlock.ReplaceAllString(page, ""), -1) {
		name := anchor(linkInText.ReplaceAllString(heading[1], ""))
		if seen[name]++; seen[name] > 1 {
			name = fmt.Sprint(name, "-", seen[name]-1)
		}
		anchors = append(anchors, name)
	}
	return anchors
}

func read(t *testing.T, tree fs.FS, file string) string {
	text, err := fs.ReadFile(tree, file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
