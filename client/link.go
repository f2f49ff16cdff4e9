package client

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"tideline/internal/caller"
	"tideline/internal/wire"
)

const (
	// readBufferBytes is small because there may be thousands. A larger message is read straight into its own memory.
	readBufferBytes = 4 << 10
	// chunkBytes is how much is gathered for one write, and how much of a long message counts as a sign of life.
	chunkBytes = 256 << 10
)

// writeBuffers are shared, so that an idle link holds none.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

// link is one connection: a goroutine that dials and then reads, and one that writes.
type link struct {
	client *Client
	id     caller.Link
	close  context.CancelFunc
	ready  chan struct{}
	outbox []wire.Message // Under the client's lock. The caller's own limits bound it.
}

func (c *Client) openLink(dial caller.Dial) *link {
	ctx, cancel := context.WithCancel(context.Background())
	l := &link{client: c, id: dial.Link, close: cancel, ready: make(chan struct{}, 1)}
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
	if l.outbox = append(l.outbox, message); len(l.outbox) == 1 {
		nudge(l.ready)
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
	})
	l.client.sockets.Go(func() { l.write(ctx, conn) })
	return l.read(bufio.NewReaderSize(conn, readBufferBytes))
}

// write sends whatever gathered during its last write. It leaves a failure for read to report, so that the answers
// which arrived before the failure still count.
func (l *link) write(ctx context.Context, conn net.Conn) {
	var messages []wire.Message
	for {
		select {
		case <-l.ready:
		case <-ctx.Done():
			return
		}
		l.client.mu.Lock()
		messages, l.outbox = l.outbox, messages[:0]
		l.client.mu.Unlock()
		if writeAll(conn, messages) != nil {
			return
		}
		clear(messages)
	}
}

func writeAll(conn net.Conn, messages []wire.Message) error {
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	for len(messages) > 0 {
		*buffer = (*buffer)[:0]
		for ; len(messages) > 0 && len(*buffer) < chunkBytes; messages = messages[1:] {
			*buffer = wire.Encode(*buffer, messages[0])
		}
		if _, err := conn.Write(*buffer); err != nil {
			return err
		}
	}
	return nil
}

// read hands the caller all the messages that came together under one lock.
func (l *link) read(input *bufio.Reader) error {
	var messages []wire.Message
	for {
		message, err := l.readMessage(input)
		if err == nil {
			messages = append(messages, message)
			if holdsMessage(input) {
				continue
			}
		}
		l.client.step(func(now time.Duration) {
			for _, message := range messages {
				l.client.caller.Received(now, l.id, message)
			}
		})
		if err != nil {
			return err
		}
		clear(messages)
		messages = messages[:0]
	}
}

func holdsMessage(input *bufio.Reader) bool {
	header, _ := input.Peek(min(input.Buffered(), wire.MessageHeaderBytes))
	if len(header) < wire.MessageHeaderBytes {
		return false
	}
	length, err := wire.MessageLength(header)
	return err == nil && length <= input.Buffered()
}

func (l *link) readMessage(input *bufio.Reader) (wire.Message, error) {
	header, err := input.Peek(wire.MessageHeaderBytes)
	if err != nil {
		return nil, err
	}
	length, err := wire.MessageLength(header)
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	for at := 0; at < length; at += chunkBytes {
		if at > 0 {
			l.client.step(func(now time.Duration) { l.client.caller.Receiving(now, l.id) })
		}
		if _, err := io.ReadFull(input, data[at:min(at+chunkBytes, length)]); err != nil {
			return nil, err
		}
	}
	return wire.Decode(data)
}
