// Package diagram draws a run as one HTML page that needs nothing else: replicas and clients as lanes, time from left
// to right, and every message, disk operation and fault in between.
//
// This side only records the run. The page's scripts, in page/, work out what caused what and draw it.
package diagram

import (
	"bytes"
	"compress/gzip"
	"embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"text/template"
	"time"

	"tideline/internal/sim"
	"tideline/internal/sim/failure"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/trace"
)

// mostDetails keeps the page quick. A longer run keeps only its latest messages and disk operations.
const mostDetails = 500_000

//go:embed page
var files embed.FS

// recording is what the page is given.
type recording struct {
	Replay  string           `json:"replay"`
	Plan    string           `json:"plan"`
	Failure *failure.Failure `json:"failure"`
	Lost    bool             `json:"lost"` // Entries were lost in the one way that is excused.
	End     time.Duration    `json:"end"`
	// DetailFrom is when the details that were kept begin.
	DetailFrom time.Duration `json:"detailFrom"`
	Events     []event       `json:"events"`

	details int
}

// event is a trace.Event, reduced to text.
type event struct {
	At     time.Duration `json:"at"`
	Kind   string        `json:"kind"`
	Place  int           `json:"place,omitempty"`
	Peer   int           `json:"peer,omitempty"`
	Who    int           `json:"who,omitempty"`
	Serial uint64        `json:"serial,omitempty"`
	Stops  bool          `json:"stops,omitempty"`
	Label  string        `json:"label,omitempty"`
	Text   string        `json:"text,omitempty"`

	detail bool
}

// Draw carries out a plan, and writes its page. Replay is the command that does the same.
func Draw(out io.Writer, p *plan.Plan, replay string) error {
	r := &recording{Replay: replay, Plan: p.String()}
	outcome := sim.Run(p, r.observe)
	r.Failure, r.End = outcome.Failure, outcome.Elapsed
	r.Lost = outcome.Excused != ""

	// Base64 also keeps anything in the run's text from being read as markup.
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	page, err := template.ParseFS(files, "page/*")
	if err := errors.Join(err, json.NewEncoder(packer).Encode(r), packer.Close()); err != nil {
		return err
	}
	return page.ExecuteTemplate(out, "page.html", base64.StdEncoding.EncodeToString(packed.Bytes()))
}

func (r *recording) observe(seen trace.Event) {
	e := event{
		At: seen.At, Kind: seen.Kind.String(), Place: int(seen.Place), Peer: int(seen.Peer), Who: int(seen.Who),
		Serial: seen.Serial, Stops: seen.Stops, detail: true,
	}
	switch seen.Kind {
	case trace.Sent:
		e.Label, e.Text = trace.KindOf(seen.Message), trace.DescribeMessage(seen.Message)
	case trace.Delivered, trace.DiskEnded:
	case trace.Dropped:
		e.Text = seen.Text
	case trace.DiskBegan:
		e.Label, e.Text = seen.Operation.Verb.String(), seen.Text+": "+seen.Operation.String()
	case trace.Committed:
		e.Text = seen.Describe()
	case trace.Noticed:
		e.Label, e.Text, e.detail = string(seen.Notice.Name), seen.Notice.Text, seen.Notice.Text == ""
	default:
		e.Text, e.detail = strings.TrimSpace(seen.Describe()), false
	}
	if r.Events = append(r.Events, e); e.detail {
		r.details++
	}
	if r.details > mostDetails {
		r.forgetOldDetails()
	}
}

func (r *recording) forgetOldDetails() {
	r.Events = slices.DeleteFunc(r.Events, func(e event) bool {
		forget := e.detail && r.details > mostDetails/2
		if forget {
			r.details, r.DetailFrom = r.details-1, e.At
		}
		return forget
	})
}
