package report

import (
	_ "embed"
	"html/template"
	"io"
)

//go:embed page.html
var pageText string

// WriteHTML writes the report as one page that needs no other file, no network and no script.
func (r *Report) WriteHTML(out io.Writer) error {
	page := struct {
		*Report
		Excuse, Passed string
		Width, Height  float64
		Charts         []chart
		Tables         []table
		Notes          []string
	}{Report: r, Width: plotWidth, Height: plotHeight}
	if r.Figures == nil {
		page.Excuse = r.excuse()
	} else {
		page.Passed, page.Charts, page.Tables, page.Notes = r.auditLine(), r.charts(), r.tables(), r.notes()
	}
	return template.Must(template.New("page").Funcs(template.FuncMap{"whole": whole[float64]}).Parse(pageText)).
		Execute(out, page)
}
