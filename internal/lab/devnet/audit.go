package devnet

import (
	"context"
	"errors"
	"io"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/report"
)

// Audit judges the record in dir, writes its reports, prints the verdict, and reports whether the audit's rules held.
func Audit(ctx context.Context, dir string, out io.Writer) (held bool, err error) {
	result, err := fanout.Await(ctx, func() (*audit.Result, error) { return audit.Judge(dir) })
	if err != nil {
		return false, err
	}
	say(out, "\nThe report, with charts: %s", filepath.Join(dir, report.File))
	_, _ = io.WriteString(out, "\n"+result.Summary())
	return result.Held(), errors.Join(record.ReportFile.Save(dir, result.Report), report.Save(dir, result))
}
