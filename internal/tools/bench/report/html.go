package report

import (
	"embed"
	"html/template"
	"io"
)

//go:embed page.html chart.svg
var templates embed.FS

// WriteHTML writes the report as one page that needs no other file, no network and no script.
func (r *Report) WriteHTML(out io.Writer) error { return r.render(out, "page.html") }

// WriteSVG writes only the page's charts, for a document.
func (r *Report) WriteSVG(out io.Writer) error { return r.render(out, "chart.svg") }

func (r *Report) render(out io.Writer, name string) error {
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
	return template.Must(template.New("").Funcs(template.FuncMap{"whole": whole[float64]}).ParseFS(templates, "*")).
		ExecuteTemplate(out, name, page)
}
