package host

import (
	"context"
	"fmt"
	"log/slog"

	"tideline/internal/core/base/notice"
	"tideline/internal/server/monitor"
)

// noticeLog writes notices on a goroutine of its own, since standard error can block like any other file.
type noticeLog struct {
	waiting chan notice.Notice
	written chan struct{}
	dropped int
	watcher *monitor.Monitor
}

func startNoticeLog(log *slog.Logger, watcher *monitor.Monitor) *noticeLog {
	n := &noticeLog{waiting: make(chan notice.Notice, 1024), written: make(chan struct{}), watcher: watcher}
	go func() {
		defer close(n.written)
		for posted := range n.waiting {
			watcher.Note(posted)
			level := slog.LevelInfo
			if posted.Level == notice.Warning {
				level = slog.LevelWarn
			}
			log.Log(context.Background(), level, posted.Text, "notice", string(posted.Name))
		}
	}()
	return n
}

func (n *noticeLog) post(posted notice.Notice) {
	n.watcher.Count(posted.Name) // Even if it is not logged: alerts go by the count.
	if posted.Level == notice.Trace {
		return
	}
	if n.dropped > 0 {
		posted.Text += fmt.Sprintf(" (%d lines before this one were dropped)", n.dropped)
	}
	select {
	case n.waiting <- posted:
		n.dropped = 0
	default:
		n.dropped++
	}
}

// close writes what is still waiting.
func (n *noticeLog) close() {
	close(n.waiting)
	<-n.written
}
