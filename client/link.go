package client

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
)

// signOfLifeBytes is how much of an unfinished message shows that its connection is slow rather than dead.
const signOfLifeBytes = 64 << 10

// link is one connection: a goroutine that dials and then reads, and one that writes.
//
// Both wait for the client's lock, so the client never puts its connections on a shared poller, where one client's wait
// would be everyone's. Only the load generator does, through Config.Dial.
type link struct {
	client *Client
	id     caller.Link
	close  context.CancelFunc
	duty   *poll.Duty

	// These are under the client's lock.
	outbox   *socket.Buffer // Encoded messages, or nil. The caller's own limits bound it.
	coder    wire.Coder
	isClosed bool

	// These are the reading side's.
	conn       net.Conn
	endDial    func() // Nil once the node has answered.
	inflow     socket.Inflow
	unreported int // Bytes that have come since the caller last heard of any.
	// unfinishedAt is when a message was found unfinished, or was last reported as trickling. It is zero between messages.
	unfinishedAt time.Time
	footprintAt  time.Duration
	fixedParts   int // Those of the footprint that never move.
}

func (c *Client) openLink(dial caller.Dial) *link {
	ctx, cancel := context.WithCancel(context.Background())
	l := &link{client: c, id: dial.Link, close: cancel, duty: poll.NewDuty(), endDial: processDials.begin(dial.Addr)}
	c.sockets.Go(func() {
		err := l.run(ctx, dial.Addr)
		c.step(func(now time.Duration) {
			c.closeLink(l.id)
			c.caller.Closed(now, l.id, plainly(err))
		})
	})
	return l
}

func (c *Client) closeLink(id caller.Link) {
	if l := c.links[id]; l != nil {
		l.isClosed = true
		l.close()
		delete(c.links, id)
	}
}

// plainly drops the addresses from a network error, since the caller names the replica itself.
func plainly(err error) string {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return "it hung up"
	}
	if network, ok := errors.AsType[*net.OpError](err); ok {
		return network.Err.Error()
	}
	return err.Error()
}

func (l *link) enqueue(message wire.Message) {
	first, size := l.outbox == nil, 256
	if request, ok := message.(*wire.AppendRequest); ok {
		size += wire.EstimateSize(&request.Append)
	}
	l.outbox = l.outbox.Grow(size)
	l.outbox.Bytes = l.coder.Encode(l.outbox.Bytes, message)
	if first {
		l.duty.Ring()
	}
}

func nudge(ready chan struct{}) {
	select {
	case ready <- struct{}{}:
	default:
	}
}

func (l *link) run(ctx context.Context, addr string) error {
	conn, err := l.client.dial(ctx, addr)
	if err != nil {
		return err
	}
	// Closing the socket is what frees a blocked read or write. Its error tells nobody anything.
	l.client.sockets.Add(1)
	context.AfterFunc(ctx, func() {
		defer l.client.sockets.Done()
		_ = conn.Close()
		l.duty.Ring()
	})
	l.client.sockets.Go(func() { l.write(conn) })
	return l.read(conn)
}

// write sends whatever gathered during its last write. It leaves a failure for read to report, so that the answers
// which arrived before the failure still count.
func (l *link) write(conn net.Conn) {
	var failure error
	l.duty.Run(conn, func() bool {
		l.client.mu.Lock()
		outbox, isClosed := l.outbox, l.isClosed
		l.outbox = nil
		l.client.mu.Unlock()
		if outbox != nil && failure == nil {
			failure = socket.WriteCorked(conn, outbox.Bytes)
		}
		outbox.Return()
		return failure == nil && !isClosed
	})
}

// read hands the caller all the messages that came together under one lock.
func (l *link) read(conn net.Conn) (err error) {
	l.conn = conn
	readAll := func() (more bool) {
		err = l.inflow.Drain(l, l.receive)
		return errors.Is(err, poll.ErrWouldBlock)
	}
	if poll.LendReads(conn, readAll); err == nil {
		readAll()
	}
	return err
}

func (l *link) receive(messages []wire.Message) {
	if l.endDial != nil {
		l.endDial()
		l.endDial = nil
	}
	l.unreported = 0
	l.unfinishedAt = time.Time{}
	l.client.stepAndReport(func(now time.Duration) {
		for _, message := range messages {
			if result, lent := message.(*wire.Result); lent && result.Code != wire.OK {
				message = new(*result)
			}
			if welcome, ok := message.(*wire.Welcome); ok && l.client.avoidRelays {
				welcome.Relays, welcome.Layout.Edges = nil, nil
			}
			l.client.caller.Received(now, l.id, message)
		}
		l.noteFootprint(now)
	})
}

// noteFootprint now and then tells the poller, if there is one, where this client's memory is.
func (l *link) noteFootprint(now time.Duration) {
	if now < l.footprintAt {
		return
	}
	l.footprintAt = now + time.Second
	if footprint := poll.FootprintOf(l.conn); footprint != nil {
		if l.fixedParts == 0 {
			prefetch.Include(footprint, l)
			prefetch.Include(footprint, l.duty)
			prefetch.Include(footprint, l.client)
			socket.Footprint(l.conn, footprint)
			l.fixedParts = footprint.Len()
		}
		footprint.Truncate(l.fixedParts)
		l.client.caller.Footprint(footprint)
	}
}

// Read reads the connection, and tells the caller when a long message is still arriving.
func (l *link) Read(buffer []byte) (int, error) {
	switch {
	case l.unreported == 0:
	case l.unfinishedAt.IsZero():
		l.unfinishedAt = time.Now()
	case time.Since(l.unfinishedAt) >= wire.TrickleTime:
		l.unreported = 0
		l.unfinishedAt = time.Now()
		l.client.step(func(now time.Duration) { l.client.caller.Trickling(now, l.id) })
	}
	if l.unreported >= signOfLifeBytes {
		l.unreported = 0
		l.client.step(func(now time.Duration) { l.client.caller.Receiving(now, l.id) })
	}
	count, err := l.conn.Read(buffer)
	l.unreported += count
	return count, err
}
