package record

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"tideline/assay/history"
	"tideline/client"
)

const (
	pieceEntries = 4096 // A long read is recorded in pieces, so that it holds little memory.
	visit        = 2 * time.Second
)

// followEverything is the history's witness of the whole log. It moves from replica to replica, so that all are seen.
func (a *actor) followEverything(ctx context.Context) {
	for position := uint64(0); a.end.Load() == 0 || position < a.end.Load(); {
		if ctx.Err() != nil {
			a.fail(fmt.Errorf("the reader of everything was still at %d of %d", position, a.end.Load()))
			return
		}
		query := client.Query{Follow: true}
		if a.frontier.Load() < position+uint64(a.Rate) { // Otherwise it is behind, and cannot afford a dead replica.
			query.Node = a.anyReplica().ID
		}
		var err error
		if position, err = a.read(ctx, visit, history.Everything, position, query); errors.Is(err, client.ErrGone) {
			position += pieceEntries // The checker counts what nobody saw.
		}
	}
}

// followStream leaves it to the client to move between replicas, which must cause no gap and no repeat.
func (a *actor) followStream(ctx context.Context) {
	stream := uint16(a.random.IntN(fencedStream + 1))
	for ctx.Err() == nil {
		a.read(ctx, math.MaxInt64, stream, a.frontier.Load(), client.Query{Follow: true})
		a.breathe(1)
	}
}

// probe reads a stream's recent entries from one replica, to the end. Two reads in three are linearizable.
func (a *actor) probe(ctx context.Context) {
	for ; ctx.Err() == nil; a.breathe(1) {
		query := client.Query{Node: a.anyReplica().ID, Linearizable: a.random.IntN(3) > 0}
		from := a.frontier.Load()
		a.read(ctx, 10*breath+a.shortly(), a.anyStream(), from-min(from, 1000), query)
	}
}

// browse reads old entries, at every age, from the disks and the archive.
func (a *actor) browse(ctx context.Context) {
	for ; ctx.Err() == nil; a.breathe(5) {
		frontier := a.frontier.Load()
		from := frontier - a.random.Uint64N(frontier>>a.random.IntN(6)+1)
		stream := uint16(history.Everything)
		if a.random.IntN(2) == 0 {
			stream = a.anyStream()
		}
		a.read(ctx, visit, stream, from, client.Query{Node: a.anyReplica().ID, Until: min(from+2000, frontier)})
	}
}

func (a *actor) askForEnds(ctx context.Context) {
	for ; ctx.Err() == nil; a.breathe(1) {
		a.askForEnd(ctx, time.Second)
	}
}

func (a *actor) findEnd(ctx context.Context) {
	end, err := a.askForEnd(ctx, patience)
	a.fail(err)
	a.end.Store(max(end, 1))
}

func (a *actor) askForEnd(ctx context.Context, timeout time.Duration) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	began := history.Now()
	end, err := a.log.End(ctx)
	if err == nil {
		a.file.Read(history.Read{Machine: a.Machine, Door: a.door, Stream: history.Everything, Linearizable: true,
			Finished: true, Began: began, From: end.Index, Position: end.Index})
	}
	return end.Index, err
}

// reread requires one replica to serve the end of the log, now that the faults are over.
func (a *actor) reread(ctx context.Context, replica int) {
	end := a.end.Load()
	from := end - min(end, a.Reread)
	if position, err := a.read(ctx, patience, history.Everything, from, client.Query{Node: replica, Until: end}); err != nil {
		a.fail(fmt.Errorf("replica %d served from %d to %d, and not to %d: %w", replica, from, position, end, err))
	}
}

// read records one read, and returns the index at which to go on.
func (a *actor) read(ctx context.Context, timeout time.Duration, stream uint16, from uint64,
	query client.Query) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if stream != history.Everything {
		query.Streams = streamNames[stream:][:1]
	}
	read := history.Read{Machine: a.Machine, Door: a.door, Replica: uint32(query.Node), Stream: stream,
		Linearizable: query.Linearizable, Began: history.Now(), From: from, Position: from}
	reader, err := a.log.open(ctx, from, query)
	if err == nil {
		err = a.drain(ctx, reader, &read, query.Follow)
	}
	read.Finished = err == nil && query.Until == 0
	if failure, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrBeyondEnd) {
		// That is an answer too: it says where the log ends.
		a.file.Read(read)
		read.Stream, read.Finished, read.Entries = history.Everything, true, nil
		read.From, read.Position = failure.End, failure.End
	}
	a.file.Read(read)
	return max(from, read.Position), err
}

func (a *actor) drain(ctx context.Context, reader reader, read *history.Read, follows bool) error {
	defer reader.Close()
	for {
		entry, err := reader.Next(ctx)
		if err != nil {
			read.Position = reader.Position()
			if err == io.EOF {
				return nil
			}
			return err
		}
		if read.Entries = append(read.Entries, examine(entry)); len(read.Entries) == pieceEntries {
			read.Position = entry.Index + 1
			a.file.Read(*read)
			read.From, read.Entries = read.Position, read.Entries[:0]
			if follows {
				read.Began = history.Now() // So the history shows how far the reader lagged.
			}
		}
	}
}
