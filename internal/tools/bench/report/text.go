package report

import (
	"fmt"
	"io"
	"strings"
)

// WriteText writes the report for a terminal.
func (r *Report) WriteText(out io.Writer) error {
	title := fmt.Sprintf("%s, seed %d", r.Workload, r.Seed)
	if r.TLS {
		title += ", with TLS"
	}
	if r.SyncMS > 0 {
		title += fmt.Sprintf(", with each sync %d ms later", r.SyncMS)
	}
	parts := []string{strings.TrimSpace(title + "\n" + r.About)}
	if r.Figures == nil {
		parts = append(parts, r.excuse())
	} else {
		parts = append(parts, r.auditLine())
		for _, t := range r.tables() {
			parts = append(parts, t.String())
		}
		parts = append(parts, strings.Join(r.notes(), "\n"))
	}
	_, err := fmt.Fprintln(out, strings.Join(parts, "\n\n"))
	return err
}

// String lines up the first column on the left and the figures on the right.
func (t table) String() string {
	widths := make([]int, len(t[0]))
	for _, row := range t {
		for i, cell := range row {
			widths[i] = max(widths[i], len(cell))
		}
	}
	lines := make([]string, len(t))
	for n, row := range t {
		lines[n] = fmt.Sprintf("%-*s", widths[0], row[0])
		for i := 1; i < len(row); i++ {
			lines[n] += fmt.Sprintf("%*s", widths[i]+3, row[i])
		}
	}
	return strings.Join(lines, "\n")
}
