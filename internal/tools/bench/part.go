package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"

	"tideline/internal/check/audit"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/bench/score"
)

// Part is one process's place in a run whose clients are dealt out over several, usually one to a machine. The first
// also does the faults, watches the replicas, audits everybody's records and reports. The zero Part is a whole run.
type Part struct{ Number, Of int }

func (p Part) first() bool { return p.Number <= 1 }
func (p Part) count() int  { return max(p.Of, 1) }
func (p Part) index() int  { return max(p.Number, 1) - 1 }

func (p Part) String() string { return fmt.Sprintf("%d/%d", p.index()+1, p.count()) }

// Type names a Part in a command's help.
func (*Part) Type() string { return "N/M" }

// Set parses a Part as String writes it.
func (p *Part) Set(text string) error {
	_, err := fmt.Sscanf(text, "%d/%d", &p.Number, &p.Of)
	if err != nil || p.Number < 1 || p.Number > p.Of || p.Of > math.MaxUint8 {
		return errors.New("want a part such as 2/3, of at most 255")
	}
	return nil
}

// deal gives the next shard or reader to a part, and reports whether that is this one. Every part makes all of them in
// the same order from the same seed, and keeps its own.
func (r *run) deal() bool {
	r.dealt++
	return (r.dealt-1)%r.part.count() == r.part.index()
}

func (o *Options) hello() hello {
	text, _ := json.Marshal([]any{o.Workload, o.Kafka}) // A checked workload is plain data.
	return hello{o.Part, fmt.Sprintf("%x", sha256.Sum256(text))}
}

// record is what one part's clients saw.
type record struct {
	History   *audit.History
	Series    []score.Portable // In the order of run.series.
	Generator report.Part
}

func (r *run) ownFigures() report.Part {
	part := report.Part{
		Number: r.part.index() + 1, MachineCores: runtime.NumCPU(), Cost: *r.costs[generator], Collections: r.collected,
		LatenessP99: score.Group{&r.lateness}.Figures().P99, AppendP99: r.appends().Figures().P99, DeliveryP99: r.liveDeliveries().Figures().P99,
	}
	for _, fault := range r.workload.Faults {
		from, until := r.measured.From+fault.At.Duration(), r.measured.Until
		for _, other := range r.workload.Faults {
			if other.At > fault.At {
				until = min(until, r.measured.From+other.At.Duration())
			}
		}
		part.ProducerPauses = append(part.ProducerPauses, r.appends().PauseBetween(from, until))
		part.ConsumerPauses = append(part.ConsumerPauses, r.liveDeliveries().PauseBetween(from, until))
	}
	return part
}

// handIn sends this part's record to the first, reads its slice of the log, and waits for the verdict.
func (r *run) handIn(ctx context.Context) error {
	r.setProgress(func() string { return "waiting for the first part's audit" })
	own := &record{History: r.history, Generator: r.ownFigures()}
	for _, series := range r.series() {
		own.Series = append(own.Series, series.Export())
	}
	if err := r.meeting.tell(note{Record: own}); err != nil {
		return err
	}
	notes, err := r.meeting.hear(ctx)
	if err != nil || notes[0].Slicing == nil {
		return err
	}
	read, err := r.readSlice(ctx, notes[0].Slicing)
	if err == nil {
		err = r.meeting.tell(note{Slice: read})
	}
	if err == nil {
		_, err = r.meeting.hear(ctx)
	}
	return err
}

// gatherRecords adds the other parts' waits to this one's, and returns everybody's histories.
func (r *run) gatherRecords(ctx context.Context) ([]*audit.History, error) {
	r.parts = []report.Part{r.ownFigures()}
	histories := []*audit.History{r.history}
	notes, err := r.meeting.hear(ctx)
	for _, heard := range notes {
		if heard.Record == nil || len(heard.Record.Series) != len(r.series()) {
			return nil, errors.New("a part's record is not of this run")
		}
		histories, r.parts = append(histories, heard.Record.History), append(r.parts, heard.Record.Generator)
		for i, series := range r.series() {
			series.Merge(heard.Record.Series[i])
		}
	}
	slices.SortFunc(r.parts, func(a, b report.Part) int { return cmp.Compare(a.Number, b.Number) })
	return histories, err
}
