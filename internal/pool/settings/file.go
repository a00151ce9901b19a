package settings

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/splitkey/splitkey/internal/base/csvtext"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/input"
)

// MaxFile is the size of the largest file. It holds a million rows.
const MaxFile = 256 << 20

// Write writes rows as CSV.
func Write(to io.Writer, rows []Row) error {
	w := csv.NewWriter(to)
	write := func(first string, cellOf func(Column) string) {
		cells := []string{first}
		for _, column := range columns {
			cells = append(cells, cellOf(column))
		}
		_ = w.Write(cells) // Error returns it
	}
	write(string(keyColumn), func(column Column) string { return string(column) })
	for _, row := range rows {
		write(row.Key.String(), func(column Column) string {
			if column == GasLimit {
				return row.Text(column)
			}
			return csvtext.Text(row.Text(column))
		})
	}
	w.Flush()
	return w.Error()
}

// Problem is why a line of a file cannot be applied.
type Problem struct {
	Line    int    `json:"line"`
	Column  Column `json:"column,omitempty"`
	Message string `json:"message"`
}

func (p Problem) String() string {
	if p.Column == "" {
		return fmt.Sprintf("line %d: %s", p.Line, p.Message)
	}
	return fmt.Sprintf("line %d, %s: %s", p.Line, p.Column, p.Message)
}

// Difference is how a file differs from the pool. With any problem, it has no changes.
type Difference struct {
	Rows     int               // how many validators the file lists
	Listed   []manifest.Digest // their ids
	Changes  []Change
	Problems []Problem
	Ignored  []string // the columns that are the keeper's own
}

// Compare reads a file of CSV, and holds it against the pool's rows. It fails if the file is no such table.
func Compare(file io.Reader, present []Row) (Difference, error) {
	data, err := io.ReadAll(io.LimitReader(file, MaxFile+1))
	if err != nil {
		return Difference{}, err
	}
	if len(data) > MaxFile {
		return Difference{}, fmt.Errorf("it is over %d MiB", MaxFile>>20)
	}
	c := comparison{present: make(map[tbls.PublicKey]*Row, len(present)), seen: map[tbls.PublicKey]int{}}
	for i := range present {
		c.present[present[i].Key] = &present[i]
	}
	if err := c.findHeader([]byte(typed.WithNewlines(string(typed.Text(data))))); err != nil {
		return Difference{}, err
	}
	c.readRows()
	if len(c.Problems) > 0 {
		c.Changes = nil
	}
	return c.Difference, nil
}

type comparison struct {
	Difference
	present map[tbls.PublicKey]*Row
	seen    map[tbls.PublicKey]int // on which line
	reader  *csv.Reader
	above   int      // how many lines lie above the header
	header  []Column // empty for a column that is ignored
}

func (c *comparison) findHeader(text []byte) error {
	table, err := input.FindTable(text, func(names []string) bool { return len(names) > 1 && slices.ContainsFunc(names, isKeyColumn) })
	if err != nil {
		return err
	}
	if table == nil {
		return fmt.Errorf("it has no header with the column %s and any of %v: save it as CSV, "+
			"with commas, semicolons or tabs, as `splitkey pool settings list` prints it", keyColumn, columns)
	}
	c.reader, c.above = table.Reader, table.Above
	return c.takeHeader(table.Names)
}

func isKeyColumn(name string) bool {
	return input.Letters(name) == "pubkey" || input.Letters(name) == "publickey"
}

func (c *comparison) takeHeader(names []string) error {
	for _, name := range names {
		var column Column
		if at := slices.IndexFunc(columns, func(known Column) bool { return input.Letters(known) == input.Letters(name) }); at >= 0 {
			column = columns[at]
		} else if isKeyColumn(name) {
			column = keyColumn
		} else if name = strings.TrimSpace(name); name != "" {
			c.Ignored = append(c.Ignored, name)
		}
		if column != "" && slices.Contains(c.header, column) {
			return fmt.Errorf("line %d has the column %s twice", c.above+1, column)
		}
		c.header = append(c.header, column)
	}
	for _, name := range c.Ignored {
		for _, known := range columns {
			if !slices.Contains(c.header, known) && resembles(input.Letters(name), input.Letters(known)) {
				return fmt.Errorf("line %d has the column %.40q: call it %s, or give it a name that is less like that",
					c.above+1, name, known)
			}
		}
	}
	if !slices.ContainsFunc(columns, func(known Column) bool { return slices.Contains(c.header, known) }) {
		return fmt.Errorf("line %d has none of the columns %v", c.above+1, columns)
	}
	return nil
}

// resembles is true for each single slip, since that leaves the beginning of a name whole, or its end.
func resembles(name, known string) bool {
	return strings.HasPrefix(name, known[:3]) || strings.HasSuffix(name, known[len(known)-4:])
}

func (c *comparison) readRows() {
	for {
		cells, err := c.reader.Read()
		if broken, isBroken := errors.AsType[*csv.ParseError](err); isBroken {
			c.refuse(c.above+broken.StartLine, "", "%v; put such a cell in quotes, and double each quote in it", broken.Err)
			continue
		} else if err != nil {
			return
		}
		line, _ := c.reader.FieldPos(0)
		if err := input.CheckQuotes(cells); err != nil {
			c.refuse(c.above+line, "", "%v", err)
		} else if !c.isRemark(cells) {
			c.compareRow(c.above+line, cells)
		}
	}
}

func isBlank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

// isRemark is true for an empty row and for a comment. A row with a key is neither: a name may begin with #.
func (c *comparison) isRemark(cells []string) bool {
	if !strings.HasPrefix(cells[0], "#") {
		return isBlank(cells)
	}
	_, hasKey := c.keyOf(cells)
	return !hasKey && input.CheckPassedOver(cells) == nil && (len(cells) != len(c.header) || c.header[0] == keyColumn || isBlank(cells[1:]))
}

func (c *comparison) keyOf(cells []string) (_ tbls.PublicKey, found bool) {
	at := slices.Index(c.header, keyColumn)
	if at >= len(cells) {
		return tbls.PublicKey{}, false
	}
	return input.Key(csvtext.Unmark(strings.TrimSpace(cells[at])))
}

func (c *comparison) refuse(line int, column Column, format string, args ...any) {
	c.Problems = append(c.Problems, Problem{line, column, fmt.Sprintf(format, args...)})
}

func (c *comparison) compareRow(line int, cells []string) {
	c.Rows++
	switch key, isKey := c.keyOf(cells); {
	case len(cells) != len(c.header): // a missing cell must not clear a setting, nor a stray comma cut a name short
		c.refuse(line, "", "it has %d cells, and the header has %d; put a cell that holds a %q in quotes",
			len(cells), len(c.header), c.reader.Comma)
	case !isKey:
		c.refuse(line, keyColumn, "it is no validator's public key, which has 96 hex digits")
	case c.present[key] == nil:
		c.refuse(line, keyColumn, "%v is no validator of this pool", key)
	case c.seen[key] != 0:
		c.refuse(line, keyColumn, "line %d has this validator too", c.seen[key])
	default:
		c.seen[key], c.Listed = line, append(c.Listed, c.present[key].ValidatorID)
		for _, column := range columns {
			if at := slices.Index(c.header, column); at >= 0 {
				found := len(c.Changes) + len(c.Problems)
				for row := c.present[key]; row != nil && len(c.Changes)+len(c.Problems) == found; row = row.before {
					c.compareCell(line, *row, column, cells[at])
				}
			}
		}
	}
}

// compareCell never changes or refuses what a listing shows, although a flag may have set what a file could not.
func (c *comparison) compareCell(line int, present Row, column Column, cell string) {
	tidy := func(text string) string { return strings.TrimSpace(typed.WithNewlines(text)) }
	listed, given := present.Text(column), tidy(csvtext.Unmark(strings.TrimSpace(cell)))
	// Some spreadsheets drop the apostrophe that marks text.
	if given == tidy(listed) || tidy(cell) == tidy(listed) || present.HasLeft && column != Customer {
		return
	}
	wanted := present
	switch err := wanted.set(column, given); {
	case !utf8.ValidString(cell):
		c.refuse(line, column, "it is not UTF-8: save the file as CSV UTF-8")
	case csvtext.IsError(tidy(cell)):
		c.refuse(line, column, "%.50q looks like a spreadsheet's error; if it is meant, put an apostrophe before it", given)
	case err != nil && column == Builders: // a URL may hold a secret
		c.refuse(line, column, "%v", err)
	case err != nil:
		c.refuse(line, column, "%.50q: %v", given, err)
	case wanted != present:
		c.Changes = append(c.Changes, Change{
			Line: line, Key: present.Key, Column: column, From: listed, To: wanted.Text(column),
			ValidatorID: present.ValidatorID, given: given,
		})
	}
}
