package reference

import (
	"go/doc"
	"go/doc/comment"
	"strings"
)

// Packages adds a table of packages, with the first sentence of each one's comment.
func (p *Page) Packages(sources ...Source) {
	var rows [][]string
	for _, s := range sources {
		words := strings.SplitN(new(doc.Package).Synopsis(s.comment()), " ", 3)
		if len(words) < 3 || words[0] != "Package" && words[0] != "Command" || !strings.HasSuffix(s.dir, "/"+words[1]) {
			p.t.Errorf(`%s needs a comment that begins "Package NAME" or "Command NAME"`, s.dir)
			continue
		}
		rows = append(rows, []string{s.link(), words[2]})
	}
	p.Table(rows, "Package", "Its job")
}

// PackageComment adds the whole comment of a package, with its headings at level 3.
func (p *Page) PackageComment(s Source) {
	printer := comment.Printer{HeadingID: func(*comment.Heading) string { return "" }}
	text := string(printer.Markdown(new(comment.Parser).Parse(s.comment())))
	// Our comments mark code with backquotes, as Markdown does.
	p.Text(strings.NewReplacer("\\`", "`", `\_`, "_", `\[`, "[").Replace(strings.TrimSpace(text)))
}

func (s Source) comment() (text string) {
	for _, file := range s.files {
		text += file.Doc.Text()
	}
	return text
}

// link leads to the package's folder.
func (s Source) link() string {
	return "[" + Code(strings.TrimPrefix(s.dir, "internal/")) + "](../../" + s.dir + ")"
}
