package edge

import (
	"fmt"
	"slices"
	"time"

	"tideline/internal/core/feed"
	"tideline/internal/core/wire"
	"tideline/internal/core/write/flow"
)

// Supplier is a source's end of its edges' tunnels. To the feed each is a user of its own, with two connections. One is for the
// shelf and for short answers. The other, for reads that would take all that the link can carry, gets only what the first leaves.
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
	prompt, bulk   outlet
	sent, received uint64 // Numbers of messages.
	given, taken   uint64 // Bytes.
	erasures       uint64 // That the edge has been told of.

	sentAt, heardAt time.Duration
	replies         []wire.Message

	// The window keeps the bulk from making a queue, behind which the rest would wait.
	window   flow.Window
	gathered flow.Flight // The replies' part in it.
	flights  []flight
}

type outlet struct {
	reader  *feed.Reader
	clogged bool
}

type flight struct {
	flow.Flight
	given uint64 // It has arrived once the edge has taken this much.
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
	for ; len(m.flights) > 0 && m.flights[0].given <= m.taken; m.flights = m.flights[1:] {
		m.window.Release(m.flights[0].Flight)
		m.window.Measure(now, m.flights[0].Flight)
	}
	for _, request := range message.Messages {
		switch request := request.(type) {
		case *wire.ReadRequest:
			if request.ID == message.Shelf || request.Credit <= 1 {
				s.feed.Open(m.prompt.reader, request)
			} else {
				s.feed.Open(m.bulk.reader, request)
			}
		case *wire.Credit:
			s.feed.Credit(m.prompt.reader, request)
			s.feed.Credit(m.bulk.reader, request)
		case *wire.Cancel:
			s.feed.Cancel(m.prompt.reader, request.ID)
			s.feed.Cancel(m.bulk.reader, request.ID)
		case *wire.EndRequest:
			s.feed.End(m.prompt.reader, request)
		case *wire.CatalogRequest:
			s.feed.Catalog(m.prompt.reader, s.config.Cluster, envelope.To, request)
		}
	}
}

func (s *Supplier) open(envelope *wire.Envelope, session uint64) *mouth {
	usualBytes := 2 * s.config.ChunkBytes
	m := &mouth{edge: envelope.From, incarnation: envelope.FromIncarnation, session: session, window: flow.NewWindow(usualBytes, s.config.WindowBytes/2)}
	for _, to := range []*outlet{&m.prompt, &m.bulk} {
		to.reader = feed.NewReader(0, func(reply wire.Message) {
			if entries, ok := reply.(*wire.Entries); ok {
				entries.Settle() // Or a slow edge would keep whole frames in memory for a few of their bytes.
			}
			if len(m.replies) == 0 {
				m.gathered = m.window.Begin(m.sentAt)
			}
			if m.replies = append(m.replies, reply); to == &m.prompt {
				m.window.Add(&m.gathered, 0) // It takes no room, but is there to be delayed.
			} else if m.window.Add(&m.gathered, min(wire.TunnelledSize(reply), usualBytes)); !s.admitsBulk(m) {
				s.setClogged(to, true)
			}
		})
		to.reader.User, to.reader.IsEdge = fmt.Sprint("\x00edge ", m.edge), true
	}
	s.mouths = append(s.mouths, m)
	return m
}

func (s *Supplier) admitsBulk(m *mouth) bool { return m.window.Admits(s.config.ChunkBytes) }

func (s *Supplier) setClogged(o *outlet, clogged bool) {
	if clogged != o.clogged {
		o.clogged = clogged
		s.feed.SetClogged(o.reader, clogged)
	}
}

func (s *Supplier) close(m *mouth) {
	if at := slices.Index(s.mouths, m); at >= 0 {
		s.feed.Close(m.prompt.reader)
		s.feed.Close(m.bulk.reader)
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
			if m.gathered.SentAt = now; m.gathered.Bytes > 0 {
				m.flights = append(m.flights, flight{m.gathered, m.given})
			}
			m.replies, m.gathered = nil, flow.Flight{}
		}
		if m.erasures != erasures { // This follows the replies, which may be older than the erasure.
			m.erasures = erasures
			send(nil)
		}
		resting := now < m.sentAt+s.config.Pause
		if resting {
			wakeAt = min(wakeAt, m.sentAt+s.config.Pause)
		}
		clogged := resting || m.given-m.taken >= uint64(s.config.WindowBytes)
		s.setClogged(&m.prompt, clogged)
		s.setClogged(&m.bulk, clogged || !s.admitsBulk(m))
	}
	return wakeAt
}
