package host

import (
	"testing"
	"time"

	"tideline/internal/core/base/notice"
	"tideline/internal/core/wire"
	"tideline/internal/server/monitor"
	"tideline/internal/server/session"
)

func TestANoticeIsCountedThoughItIsNotLogged(t *testing.T) {
	blocked := &noticeLog{watcher: monitor.New()}
	blocked.post(notice.Notice{Name: notice.RowsShelved, Level: notice.Trace})
	blocked.post(notice.Notice{Name: notice.Alarms()[0], Level: notice.Warning})
	families, err := blocked.watcher.Metrics(new(wire.Status), session.Tally{}, time.Time{}).Gather()
	if err != nil {
		t.Fatal(err)
	}
	counted := 0.0
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "tideline_notices_total" {
				counted += metric.Counter.GetValue()
			}
		}
	}
	if counted != 2 {
		t.Errorf("%v of 2 notices were counted", counted)
	}
}
