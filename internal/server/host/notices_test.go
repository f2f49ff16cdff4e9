package host

import (
	"log/slog"
	"testing"
	"time"

	"tideline/internal/check/knownbug"
	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/server/monitor"
	"tideline/internal/server/session"
)

func TestANoticeThatTheMetricsListIsCounted(t *testing.T) {
	bug, watcher := knownbug.Expect(t, "K26"), monitor.New()
	notices := startNoticeLog(slog.Default(), watcher)
	notices.post(notice.Notice{Name: notice.RowsShelved, Level: notice.Trace})
	notices.close()
	families, err := watcher.Metrics(new(wire.Status), session.Tally{}, time.Time{}).Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		for _, sample := range family.Metric {
			if family.GetName() == "tideline_notices_total" && sample.Label[0].GetValue() == string(notice.RowsShelved) &&
				sample.Counter.GetValue() == 0 {
				bug.Errorf("%s is listed, was posted, and counts 0", notice.RowsShelved)
			}
		}
	}
}
