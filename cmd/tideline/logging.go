package main

import (
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxUnwrittenLog is how many bytes may wait for standard error. Later lines are dropped, and counted.
	maxUnwrittenLog = 1 << 20
	// lastWordsTime is how long a server that is exiting waits for standard error.
	lastWordsTime = time.Second
)

// logQueue writes on a goroutine of its own. Standard error blocks when its collector stalls, and whatever logs,
// such as the link to a peer, must not stop with it.
type logQueue struct {
	wake chan struct{}
	done chan struct{}

	mutex   sync.Mutex
	waiting []byte
	dropped int
	closed  bool
}

// startLog returns a log that never blocks, and what to call before exiting.
func startLog(output io.Writer) (log *slog.Logger, flush func()) {
	q := &logQueue{wake: make(chan struct{}, 1), done: make(chan struct{})}
	go q.drain(output)
	return slog.New(slog.NewTextHandler(q, nil)), q.close
}

// Write takes one whole line.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.dropped > 0 || len(q.waiting) > maxUnwrittenLog {
		q.dropped++
	} else {
		q.waiting = append(q.waiting, line...)
	}
	q.ring()
	return len(line), nil
}

func (q *logQueue) ring() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

func (q *logQueue) drain(output io.Writer) {
	defer close(q.done)
	for closed := false; !closed; {
		<-q.wake
		q.mutex.Lock()
		lines, dropped := q.waiting, q.dropped
		q.waiting, q.dropped, closed = nil, 0, q.closed
		q.mutex.Unlock()
		if len(lines) > 0 {
			output.Write(lines)
		}
		if dropped > 0 {
			slog.New(slog.NewTextHandler(output, nil)).Warn(fmt.Sprintf("standard error was stalled, so %d lines were dropped", dropped))
		}
	}
}

func (q *logQueue) close() {
	q.mutex.Lock()
	q.closed = true
	q.mutex.Unlock()
	q.ring()
	select {
	case <-q.done:
	case <-time.After(lastWordsTime):
	}
}
