package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

// copyPatience is how long a replica may give the final audit nothing. It may have a whole log to rebuild first.
const copyPatience = 2 * time.Minute

// audit reads every replica's own copy at once. The first is checked against the history, and the others against it.
func (r *run) audit(ctx context.Context) (audit.Verdict, error) {
	histories, err := r.gatherRecords(ctx)
	if err != nil {
		return audit.Verdict{}, err
	}
	last, err := r.findEnd(ctx)
	if err != nil {
		return audit.Verdict{}, err
	}
	if r.processes != nil { // Nobody can say when another's cluster had a majority.
		whole := audit.Span{From: r.started, Until: r.now()}
		r.history.Connected = audit.ConnectedSpans(r.system.Replicas(), r.injector.outages(), whole)
	}
	if r.peer != nil {
		return r.auditByOffset(ctx, histories)
	}
	checker := audit.NewChecker(r.scope, histories...)
	if r.part.count() > 1 {
		return r.auditSlices(ctx, checker, last)
	}
	var copies []*audit.Read
	var read atomic.Int64
	total := max(int64(last-r.scope.From)*int64(len(r.holders())), 1)
	r.setProgress(func() string {
		return fmt.Sprintf("auditing %d entries on each replica: %d%%", last-r.scope.From, read.Load()*100/total)
	})
	group, ctx := errgroup.WithContext(ctx)
	for i, id := range r.holders() {
		visit := checker.Next
		if i > 0 {
			own := audit.NewRead(fmt.Sprintf("replica %d", id), nil, r.scope.From)
			copies, visit = append(copies, own), func(entry *audit.Entry) { _ = own.Deliver(entry) }
		}
		group.Go(func() error { return r.readCopy(ctx, id, r.scope.From, last, &read, visit) })
	}
	if err := group.Wait(); err != nil {
		return audit.Verdict{}, err
	}
	verdict := checker.Finish(copies...)
	verdict.Copies++ // The one that served as the log.
	return verdict, nil
}

func (r *run) findEnd(ctx context.Context) (wire.Index, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	client := r.system.Connect(Placement{})
	defer client.Close()
	sighting, err := r.sightEnd(ctx, client, "the auditor", nil)
	if err != nil {
		return 0, fmt.Errorf("finding the end of the log: %w", err)
	}
	return max(sighting.End, r.scope.From), nil
}

// readCopy visits one replica's entries between two indexes, and goes on from where it was if the replica is not ready.
func (r *run) readCopy(ctx context.Context, id wire.NodeID, from, until wire.Index, read *atomic.Int64,
	visit func(*audit.Entry)) error {
	client := r.system.Connect(Placement{})
	defer client.Close()
	for next, advanced := from, r.now(); next < until; {
		reached, err := readSome(ctx, client, Query{From: next, Until: until, Replica: id}, read, visit)
		if reached < until && ctx.Err() == nil {
			r.say("the read of replica %d's copy stopped at index %d, and will go on: %v", id, reached, err)
		}
		if reached > next {
			next, advanced = reached, r.now()
		}
		if next < until && (r.now()-advanced > copyPatience || !r.sleepUntil(ctx, r.now()+time.Second)) {
			return fmt.Errorf("replica %d gave its copy only as far as index %d of %d: %w", id, next, until, err)
		}
	}
	return nil
}

// readSome gives up if the entries stop coming.
func readSome(ctx context.Context, client Client, query Query, read *atomic.Int64,
	visit func(*audit.Entry)) (reached wire.Index, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	reader, err := client.Open(ctx, query)
	if err != nil {
		return query.From, err
	}
	defer reader.Close()
	const step = 1024
	err = eachQuickly(ctx, reader, func(entry *audit.Entry, _ bool) bool {
		if visit(entry); entry.Index%step == step-1 {
			read.Add(step)
			silence.Reset(patience)
		}
		return true
	})
	return reader.Position(), err
}
