package edge

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/feed"
	"tideline/internal/core/wire"
)

// Supplier is a source's end of its edges' tunnels. To the feed each is one more connection, and a user of its own.
type Supplier struct {
	config Config
	node   Node
	feed   *feed.Feed
	mouths []*mouth
}

// mouth is one session.
type mouth struct {
	edge           wire.NodeID
	incarnation    wire.Incarnation
	session        uint64
	reader         *feed.Reader
	sent, received uint64 // Numbers of messages.
	given, taken   uint64 // Bytes.
	erasures       uint64 // That the edge has been told of.

	sentAt, heardAt time.Duration
	clogged         bool
	replies         []wire.Message
}

// NewSupplier makes one that has no edges yet.
func NewSupplier(config Config, node Node, feed *feed.Feed) *Supplier {
	return &Supplier{config: config, node: node, feed: feed}
}

// Receive takes in a message from an edge that has a place at this node. The state must have applied all that is committed.
func (s *Supplier) Receive(now time.Duration, envelope *wire.Envelope, message *wire.Tunnel) {
	var m *mouth
	if at := slices.IndexFunc(s.mouths, func(m *mouth) bool { return m.edge == envelope.From }); at >= 0 {
		m = s.mouths[at]
	}
	isSameRun := m != nil && m.incarnation == envelope.FromIncarnation
	switch isSame := isSameRun && m.session == message.Session; {
	case isSameRun && message.Session < m.session, isSame && message.Number <= m.received, len(message.Messages) > wire.MaxTunnelled:
		return
	case message.Number == 1:
		s.close(m)
		m = s.open(envelope, message.Session)
	case !isSame || message.Number > m.received+1:
		s.node.SendTo(envelope.From, envelope.FromIncarnation, &wire.Tunnel{Session: message.Session})
		return
	}
	m.received, m.taken, m.heardAt = message.Number, message.Taken, now
	for _, request := range message.Messages {
		switch request := request.(type) {
		case *wire.ReadRequest:
			s.feed.Open(m.reader, request)
		case *wire.Credit:
			s.feed.Credit(m.reader, request)
		case *wire.Cancel:
			s.feed.Cancel(m.reader, request.ID)
		case *wire.EndRequest:
			s.feed.End(m.reader, request)
		}
	}
}

func (s *Supplier) open(envelope *wire.Envelope, session uint64) *mouth {
	m := &mouth{edge: envelope.From, incarnation: envelope.FromIncarnation, session: session}
	m.reader = feed.NewReader(0, func(reply wire.Message) {
		if entries, ok := reply.(*wire.Entries); ok {
			entries.Settle() // Or a slow edge would keep whole frames in memory for a few of their bytes.
		}
		m.replies = append(m.replies, reply)
	})
	m.reader.User, m.reader.IsEdge = fmt.Sprint("\x00edge ", m.edge), true
	s.mouths = append(s.mouths, m)
	return m
}

func (s *Supplier) close(m *mouth) {
	if at := slices.Index(s.mouths, m); at >= 0 {
		s.feed.Close(m.reader)
		s.mouths = slices.Delete(s.mouths, at, at+1)
	}
}

// HasEdges reports whether Advance has anything to do.
func (s *Supplier) HasEdges() bool { return len(s.mouths) > 0 }

// Advance sends what the feed has just replied, with the log's end, its count of erasures and the latest proof.
// It returns when it must next be called.
func (s *Supplier) Advance(now time.Duration, end wire.Index, erasures uint64, proof wire.CommitProof) (wakeAt time.Duration) {
	wakeAt = now + s.config.PeerStatus
	for _, m := range slices.Backward(s.mouths) {
		if now-m.heardAt > s.config.Patience {
			s.close(m)
			continue
		}
		send := func(part []wire.Message) {
			message := &wire.Tunnel{Session: m.session, Number: m.sent + 1, End: end, Erasures: m.erasures, Proof: proof, Messages: part}
			m.sent, m.given, m.sentAt = message.Number, m.given+uint64(message.Size()), now
			s.node.SendTo(m.edge, m.incarnation, message)
		}
		if len(m.replies) > 0 || m.sent == 0 || now-m.sentAt >= s.config.PeerStatus {
			inParts(m.replies, s.config.ChunkBytes, send)
			m.replies = nil
		}
		if m.erasures != erasures { // This follows the replies, which may be older than the erasure.
			m.erasures = erasures
			send(nil)
		}
		resting := now < m.sentAt+s.config.Pause
		if resting {
			wakeAt = min(wakeAt, m.sentAt+s.config.Pause)
		}
		if clogged := resting || m.given-m.taken >= uint64(s.config.WindowBytes); clogged != m.clogged {
			m.clogged = clogged
			s.feed.SetClogged(m.reader, clogged)
		}
	}
	return wakeAt
}
