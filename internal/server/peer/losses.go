package peer

import (
	"time"

	"tideline/internal/core/raft/health"
	"tideline/internal/core/replica"
	"tideline/internal/net/socket"
)

// lossSampleInterval is how often a connection that is in use has its losses reported to the replica.
const lossSampleInterval = 80 * time.Millisecond

// sampleLosses reports on the link's connection, if that is due. The report is not worth a turn of its own.
func (l *link) sampleLosses() {
	s := l.stream
	if l.node.IsRelay() || time.Since(s.sampledAt) < lossSampleInterval {
		return
	}
	s.sampledAt = time.Now()
	sent := s.losses.advance(socket.SegmentsOf(s.Conn))
	l.mesh.Urgent.OfferQuietly(replica.SegmentsSent{To: l.node, Packets: sent})
}

// lossMeter turns one connection's running counts into reports of what is new.
type lossMeter struct {
	previous socket.Segments
	lost     uint32 // Reported so far.
}

// advance takes the latest counts. TCP also retransmits when an acknowledgement is merely late, and hears a round trip later
// that this was needless. So a retransmission is counted as a loss only at the next sample, and only if no such word has come.
func (m *lossMeter) advance(latest socket.Segments) health.Packets {
	if latest == (socket.Segments{}) {
		return health.Packets{}
	}
	// The counts wrap around, so only their differences mean anything.
	newlyLost := max(int32(m.previous.Retransmitted-latest.Needless-m.lost), 0)
	report := health.Packets{Total: uint64(latest.Sent - m.previous.Sent), Lost: uint64(newlyLost)}
	m.lost += uint32(newlyLost)
	m.previous = latest
	return report
}
