package peer

import (
	"io"
	"time"

	"tideline/internal/replica"
)

// longMessageBytes is more than TCP sends at once on a new connection.
const longMessageBytes = 16 << 10

// arrivals reports, every so often, that bytes are still coming. A replica would otherwise see no difference between a
// leader that is sending it a long message and one that is sending nothing.
type arrivals struct {
	source     io.Reader
	report     func() // Nil unless a long message is being read.
	reportedAt time.Time
}

func (a *arrivals) watch(report func()) { a.report, a.reportedAt = report, time.Now() }

func (a *arrivals) Read(buffer []byte) (int, error) {
	count, err := a.source.Read(buffer)
	if count > 0 && a.report != nil && time.Since(a.reportedAt) >= replica.ArrivalPause {
		a.reportedAt = time.Now()
		a.report()
	}
	return count, err
}
