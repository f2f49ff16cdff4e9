package peer

import (
	"io"
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/replica"
)

// longMessageBytes is more than TCP sends at once on a new connection.
const longMessageBytes = 16 << 10

// arrivals reports, every so often, that bytes are still coming. A replica would otherwise see no difference between a
// leader that is sending it a long message and one that is sending nothing.
type arrivals struct {
	source              io.Reader
	report              func(health.Arrival) // Nil unless a long message is being read.
	message             health.Arrival
	beganAt, reportedAt time.Time
}

func (a *arrivals) watch(messageBytes int, report func(health.Arrival)) {
	now := time.Now()
	*a = arrivals{source: a.source, report: report, message: health.Arrival{MessageBytes: messageBytes}, beganAt: now, reportedAt: now}
}

func (a *arrivals) Read(buffer []byte) (int, error) {
	count, err := a.source.Read(buffer)
	if count == 0 || a.report == nil {
		return count, err
	}
	a.message.Bytes += count
	if now := time.Now(); now.Sub(a.reportedAt) >= replica.ArrivalPause {
		a.reportedAt = now
		a.message.Elapsed = now.Sub(a.beganAt)
		a.report(a.message)
	}
	return count, err
}
