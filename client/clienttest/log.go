package clienttest

import (
	"io"
	"log/slog"
	"sync"
	"testing"
)

// testLog falls silent when closed. A connection's goroutine may outlive its replica, and logging to a test that has ended panics.
type testLog struct {
	mutex sync.Mutex
	out   io.Writer
}

func newTestLog(t testing.TB) *testLog { return &testLog{out: t.Output()} }

func (l *testLog) handler() slog.Handler {
	return slog.NewTextHandler(l, &slog.HandlerOptions{Level: slog.LevelWarn})
}

func (l *testLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.out.Write(line)
}

func (l *testLog) close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.out = io.Discard
}
