package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tideline/client"
	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

const (
	writers  = 6
	inFlight = 64 // For each writer.
	// A writer pauses after each burst. That keeps a load near 10,000 appends a second at most, so that several tests
	// can share a small machine and its disk.
	burst      = 8
	writePause = 4 * time.Millisecond
)

var streams = []string{"orders", "shipments", "invoices"}

// load is clients that write, follow and ask for the end without pause, and the record of all that they saw.
type load struct {
	cluster
	began        time.Time
	whileWriting context.Context
	stopWriting  context.CancelFunc
	writing      sync.WaitGroup
	whileReading context.Context
	stopReading  context.CancelFunc
	reading      sync.WaitGroup

	mutex   sync.Mutex
	history *audit.History
	// latest is, for each writer, when the newest of its saved appends began.
	latest [writers]time.Duration
}

func (c cluster) newLoad() *load {
	l := &load{cluster: c, began: time.Now(), history: audit.NewHistory(rand.Uint64(), 0)}
	l.whileWriting, l.stopWriting = context.WithCancel(c.t.Context())
	l.whileReading, l.stopReading = context.WithCancel(c.t.Context())
	c.t.Cleanup(l.reading.Wait)
	return l
}

// startLoad returns once every writer has saved something.
func (c cluster) startLoad() *load {
	l := c.newLoad()
	for _, followed := range [][]string{nil, streams[:1], streams[1:]} {
		l.addReader(fmt.Sprint("reader of ", followed), followed)
	}
	for number := range writers {
		log, record := c.client(client.Config{}), l.history.Writer(fmt.Sprint("writer ", number))
		l.writing.Go(func() { l.write(l.whileWriting, log, number, record) })
	}
	log := c.client(client.Config{})
	l.reading.Go(func() { l.watchEnd(l.whileReading, log) })
	l.flows()
	return l
}

func (l *load) now() time.Duration { return time.Since(l.began) }

func (l *load) write(ctx context.Context, log *client.Client, number int, record *audit.Writer) {
	slots := make(chan struct{}, inFlight)
	for count := 1; ctx.Err() == nil; count++ {
		if count%burst == 0 {
			time.Sleep(writePause)
		}
		select {
		case slots <- struct{}{}:
		case <-ctx.Done():
			continue
		}
		id, batch := l.compose(record)
		log.Submit(l.t.Context(), batch, func(receipt client.Receipt, err error) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if err == nil {
				l.latest[number] = max(l.latest[number], record.At(id).Began)
			}
			record.End(id, l.now(), answerOf(receipt, err))
			<-slots
		})
	}
	log.Flush(l.t.Context())
}

// compose makes mostly small appends of one entry, with some that span streams and a few that are large.
func (l *load) compose(record *audit.Writer) (audit.AppendID, client.Batch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	id := record.Begin(l.now())
	var batch client.Batch
	for _, stream := range rand.Perm(len(streams))[:max(1, rand.IntN(4))] {
		entry := wire.Record{Value: make([]byte, rand.IntN(1000))}
		if rand.IntN(500) == 0 {
			entry.Value = make([]byte, 200_000)
		}
		record.Add(streams[stream], &entry, l.now())
		batch.Records = append(batch.Records, client.Record{Stream: streams[stream], Key: entry.Key, Value: entry.Value})
	}
	return id, batch
}

func answerOf(receipt client.Receipt, err error) audit.Answer {
	switch {
	case errors.Is(err, client.ErrRefused):
		return audit.Answer{Outcome: audit.Refused}
	case err != nil:
		return audit.Answer{Outcome: audit.Unknown}
	}
	return audit.Answer{Outcome: audit.Saved, Index: wire.Index(receipt.Index), Offset: wire.Offset(receipt.Offset)}
}

func audited(entry client.Entry) *audit.Entry {
	return &audit.Entry{
		Index:  wire.Index(entry.Index),
		Stream: entry.Stream,
		Offset: wire.Offset(entry.Offset),
		Record: wire.Record{Time: entry.Time.UnixMilli(), Key: entry.Key, Value: entry.Value},
	}
}

// addReader follows some streams from index 0.
func (l *load) addReader(name string, followed []string) {
	log := l.client(client.Config{})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record := l.history.Read(name, followed, 0)
	l.reading.Go(func() { l.follow(l.whileReading, log, record) })
}

func (l *load) follow(ctx context.Context, log *client.Client, record *audit.Read) {
	for entry, err := range log.Read(ctx, client.Query{Streams: record.Streams, Follow: true}) {
		if err != nil {
			if ctx.Err() == nil {
				l.t.Errorf("the %s stopped: %v", record.Name, err)
			}
			return
		}
		l.mutex.Lock()
		record.Deliver(audited(entry))
		l.mutex.Unlock()
	}
}

func (l *load) watchEnd(ctx context.Context, log *client.Client) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		asked := l.now()
		if end, err := log.End(ctx); err == nil {
			l.mutex.Lock()
			span := audit.Span{From: asked, Until: l.now()}
			l.history.Saw(audit.Sighting{Client: "watcher", Span: span, Linearizable: true, End: wire.Index(end.Index)})
			l.mutex.Unlock()
		}
	}
}

// savedSince is how many writers have saved an append that began after the moment.
func (l *load) savedSince(moment time.Duration) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, began := range l.latest {
		if began > moment {
			count++
		}
	}
	return count
}

// flows lets the load run for a while, and waits until every writer has saved something new.
func (l *load) flows() {
	l.t.Helper()
	moment := l.now() + 300*time.Millisecond
	eventually(l.t, "every writer saves", func() bool { return l.savedSince(moment) == writers })
}

// resumes holds the cluster to promise 5 for every writer, counting from now.
func (l *load) resumes() {
	l.t.Helper()
	moment := l.now()
	eventually(l.t, "every writer resumes", func() bool { return l.savedSince(moment) == writers })
	if took := l.now() - moment; took > audit.ResumeWithin {
		l.t.Errorf("appends resumed only after %v", took)
	} else {
		l.t.Logf("appends resumed after %v", took.Round(time.Millisecond))
	}
}

// stalls requires that nothing is saved, either by the load or by a fresh client that tries for a while.
func (l *load) stalls() {
	l.t.Helper()
	moment := l.now()
	log := l.client(client.Config{Timeout: 3 * time.Second})
	defer log.Close()
	l.mutex.Lock()
	record := l.history.Writer("latecomer")
	l.mutex.Unlock()
	id, batch := l.compose(record)
	receipt, err := log.AppendBatch(l.t.Context(), batch)
	record.End(id, l.now(), answerOf(receipt, err))
	if errors.Is(err, client.ErrRefused) == errors.Is(err, client.ErrUnknown) || l.savedSince(moment) > 0 {
		l.t.Fatalf("a new client got %v, and %d writers saved", err, l.savedSince(moment))
	}
}

// audit ends the load, and checks its record against the log and against each reachable replica's own copy.
func (l *load) audit() audit.Verdict {
	l.t.Helper()
	l.stopWriting()
	l.writing.Wait()
	nodes, log := l.roles(), l.client(client.Config{})
	var entries []audit.Entry
	for entry, err := range log.Read(patient(l.t), client.Query{Linearizable: true}) {
		must(l.t, err)
		entries = append(entries, *audited(entry))
	}
	end := wire.Index(len(entries))
	var copies []*audit.Read
	for _, node := range nodes {
		own := audit.NewRead(node.String(), nil, 0)
		for entry, err := range log.Read(patient(l.t), client.Query{Node: int(node.ID()), Linearizable: true}) {
			must(l.t, err)
			own.Deliver(audited(entry))
		}
		copies = append(copies, own)
	}
	for _, record := range l.history.Reads {
		l.awaitReader(record, entries)
	}
	l.stopReading()
	l.reading.Wait()
	for _, record := range l.history.Reads {
		record.Reach(end)
	}
	verdict := audit.Check(l.history, entries, copies...)
	must(l.t, verdict.Err())
	if verdict.Saved == 0 || verdict.Deliveries == 0 || verdict.Linearizable == 0 {
		l.t.Errorf("the audit had too little to go on")
	}
	l.t.Logf("%+v", verdict)
	return verdict
}

// awaitReader waits until a reader has been given the last entry of its streams.
func (l *load) awaitReader(record *audit.Read, entries []audit.Entry) {
	l.t.Helper()
	for _, last := range slices.Backward(entries) {
		if record.Streams == nil || slices.Contains(record.Streams, last.Stream) {
			eventually(l.t, "the "+record.Name+" has everything", func() bool {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				return record.Next > last.Index || record.Broken != nil
			})
			return
		}
	}
}
