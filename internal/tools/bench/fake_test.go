package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/bench/report"
	"tideline/internal/tools/bench/workload"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// fake is a log in memory that can tell a lie, to show that the benchmark records enough for the audit to catch it.
// It is its own only client.
type fake struct {
	lie string

	mutex   sync.Mutex
	log     []audit.Entry
	offsets map[string]wire.Offset
	appends int
}

func (f *fake) Connect(Placement) Client                    { return f }
func (f *fake) Greet(context.Context) error                 { return nil }
func (f *fake) Close()                                      {}
func (f *fake) Replicas() []wire.NodeID                     { return []wire.NodeID{1, 2, 3} }
func (f *fake) Handover(context.Context, wire.NodeID) error { return nil }

func (f *fake) Inspect(_ context.Context, id wire.NodeID) (ReplicaView, error) {
	return ReplicaView{Leads: id == 1, Term: 1, Trusted: true}, nil
}

func (f *fake) Append(stream string, records []wire.Record, done func(audit.Answer)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	answer := audit.Answer{Outcome: audit.Saved, Index: wire.Index(len(f.log)), Offset: f.offsets[stream]}
	if f.appends++; f.appends == 50 && (f.lie == "lose" || f.lie == "refuse") {
		if records = nil; f.lie == "refuse" {
			answer.Outcome = audit.Refused
		}
	}
	for _, record := range records {
		record.Key, record.Value = bytes.Clone(record.Key), bytes.Clone(record.Value)
		entry := audit.Entry{Index: wire.Index(len(f.log)), Stream: stream, Offset: f.offsets[stream], Record: record}
		f.log = append(f.log, entry)
		f.offsets[stream]++
	}
	done(answer)
}

func (f *fake) End(_ context.Context, streams []string) (end wire.Index, offsets []wire.Offset, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, stream := range streams {
		offsets = append(offsets, f.offsets[stream])
	}
	return wire.Index(len(f.log)), offsets, nil
}

func (f *fake) Open(ctx context.Context, query Query) (Reader, error) {
	end, _, _ := f.End(ctx, nil)
	if query.Linearizable && f.lie == "stale" {
		query.From, end = 1, 1
	}
	if query.From = min(query.From, end); query.Linearizable {
		query.Until = end
	}
	return &fakeReader{f, query}, nil
}

type fakeReader struct {
	*fake
	Query
}

func (r *fakeReader) Buffered() bool       { return false }
func (r *fakeReader) Position() wire.Index { return r.From }

func (r *fakeReader) Next(ctx context.Context, entry *audit.Entry) error {
	for ctx.Err() == nil {
		r.mutex.Lock()
		log := r.log
		r.mutex.Unlock()
		switch {
		case r.From >= r.Until && (r.Until > 0 || r.Linearizable):
			return io.EOF
		case int(r.From) == len(log):
			time.Sleep(time.Millisecond)
			continue
		}
		*entry, r.From = log[r.From], r.From+1
		if entry.Index == 50 && (r.lie == "differ" && r.Replica == 3 || r.lie == "alter" && r.Replica == 0) {
			entry.Time++
		}
		if len(r.Streams) == 0 || slices.Contains(r.Streams, entry.Stream) {
			return nil
		}
	}
	return ctx.Err()
}

func playFake(t *testing.T, lie string, w *workload.Workload, err error) (*run, audit.Verdict) {
	if err != nil {
		t.Fatal(err)
	}
	r := &run{workload: w, seed: 1, console: &console{out: io.Discard}}
	r.system = &fake{lie: lie, offsets: make(map[string]wire.Offset)}
	verdict, err := r.play(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return r, verdict
}

const small = `
seconds = 1
producers = [{ count = 3, rate = 1000 }]
consumers = [{ count = 1, streams = "all", linearizable_per_s = 50 }]`

func TestLiesFailTheAudit(t *testing.T) {
	for lie, want := range map[string]audit.Promise{
		"lose": audit.Durable, "stale": audit.Linearizable, "differ": audit.CopiesAgree, "alter": audit.OneOrder,
	} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			w, err := workload.Parse([]byte(small))
			_, verdict := playFake(t, lie, w, err)
			if !slices.ContainsFunc(verdict.Violations, func(v *audit.Violation) bool { return v.Promise == want }) {
				t.Errorf("want broken promise %q, got: %v", want, verdict.Err())
			}
		})
	}
}

func TestARefusalPassesTheAuditButIsInfinitelySlow(t *testing.T) {
	t.Parallel()
	w, err := workload.Parse([]byte(small))
	r, verdict := playFake(t, "refuse", w, err)
	if f := r.figures(report.Machine{}); !verdict.OK() || verdict.Refused != 1 || f.Appends.Worst.String() != "never" {
		t.Errorf("verdict %+v, appends %+v", verdict, f.Appends)
	}
}

func TestClientsDoAsTheirKeysSay(t *testing.T) {
	t.Parallel()
	w, err := workload.Load("testdata/every-client.toml")
	w.Producers = w.Producers[:1] // A log that answers at once would make in_flight a flood.
	r, verdict := playFake(t, "", w, err)
	if !verdict.OK() {
		t.Fatal(verdict.Err())
	}
	var prefilled int64
	for _, entry := range r.system.(*fake).log {
		if stamp, _ := audit.ReadStamp(1, &entry.Record); stamp.Due < r.started.Truncate(time.Microsecond) {
			prefilled++
		}
	}
	if prefilled != w.PrefillEntries {
		t.Errorf("prefilled %d entries", prefilled)
	}
	f := r.figures(report.Machine{})
	if due := f.Appends.Count; due < 6400 || due > 7100 { // 1,500 a second for 3 s, tripled a quarter of the time.
		t.Errorf("%d entries were due, want about 6,750", due)
	}
	if clients := len(r.history.Writers); clients < 11 || clients > 60 {
		t.Errorf("10 producers that live 0.7 s had %d clients in 3.5 s", clients)
	}
	if capped := r.consumers[2].consumers[0].read; capped.From != 0 || uint64(capped.Next) >= verdict.Entries {
		t.Errorf("the capped reader read [%d, %d) of %d", capped.From, capped.Next, verdict.Entries)
	}
	if stalled := f.Groups[5]; stalled.Overall || stalled.Worst < 250 {
		t.Errorf("the readers that stall have %+v", stalled)
	}
}

func TestLiesFailTheAuditOfARunInParts(t *testing.T) {
	const parts = 3
	for lie, want := range map[string]audit.Promise{"": "", "lose": audit.Durable, "differ": audit.CopiesAgree, "alter": audit.OneOrder} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			system, ports := &fake{lie: lie, offsets: make(map[string]wire.Offset)}, localtest.Get(local.ReservePorts())(t)
			defer ports.Release()
			w := localtest.Get(workload.Parse([]byte(small)))(t)
			var verdict audit.Verdict
			var running sync.WaitGroup
			for number := 1; number <= parts; number++ {
				running.Go(func() {
					r := &run{workload: w, seed: 1, console: &console{out: io.Discard}, system: system, part: Part{number, parts}}
					defer r.meeting.leave("")
					err := r.meeting.gather(t.Context(), func(error) {}, fmt.Sprint("127.0.0.1:", ports.First), hello{Part: r.part})
					if err == nil && number == 1 {
						verdict, err = r.play(t.Context())
					} else if err == nil {
						_, err = r.play(t.Context())
					}
					if err != nil {
						t.Errorf("part %d: %v", number, err)
					}
				})
			}
			running.Wait()
			isFound := slices.ContainsFunc(verdict.Violations, func(v *audit.Violation) bool { return v.Promise == want })
			if lie == "" && !verdict.OK() || lie != "" && !isFound || verdict.Copies != 3 {
				t.Errorf("want broken promise %q, got %d copies and: %v", want, verdict.Copies, verdict.Err())
			}
		})
	}
}
