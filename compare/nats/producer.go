package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
)

// retryEvery is far shorter than the usual timeout, so that a pause is the servers' own and not the client's.
const retryEvery = 50 * time.Millisecond

// client publishes on one connection. It speaks JetStream's protocol over core NATS, since the library's own publisher
// has no batches. Every reply comes to a subject that holds its append's number.
type client struct {
	*jetStream
	connection *nats.Conn
	inbox      string

	mutex   sync.Mutex
	appends int
	open    map[int]func(audit.Answer)
}

// Greet connects to the stream's leader, which saves a hop, unless the leader is going to fail.
func (c *client) Greet(ctx context.Context) error {
	near := *c.jetStream
	if leader, err := c.leader(ctx); err != nil {
		return err
	} else if !c.retries {
		near.addrs = c.addrs[leader : leader+1]
	}
	c.connection, c.inbox, c.open = near.dial(), nats.NewInbox(), make(map[int]func(audit.Answer))
	if _, err := c.connection.Subscribe(c.inbox+".>", c.replied); err != nil {
		return err
	}
	return c.connection.FlushWithContext(ctx)
}

// Append ignores a failure to send. The append is then never answered, which the run counts as infinitely slow.
func (c *client) Append(stream string, records []wire.Record, done func(audit.Answer)) {
	c.mutex.Lock()
	c.appends++
	number := c.appends
	c.open[number] = done
	c.mutex.Unlock()
	id := c.inbox[len(nats.InboxPrefix):] + "-" + strconv.Itoa(number)
	reply := c.inbox + "." + id
	for i, record := range records {
		message, last := &nats.Msg{Subject: stream, Data: record.Value}, i == len(records)-1
		switch {
		case len(records) == 1 && c.retries:
			message.Reply, message.Header, message.Data = reply, nats.Header{nats.MsgIdHdr: {id}}, bytes.Clone(record.Value)
			c.sendUntilAnswered(number, message)
			return
		case len(records) == 1:
			message.Reply = reply
		case c.atomic:
			message.Header = nats.Header{"Nats-Batch-Id": {id}, "Nats-Batch-Sequence": {strconv.Itoa(i + 1)}}
			if last {
				message.Reply, message.Header["Nats-Batch-Commit"] = reply, []string{"1"}
			}
		default:
			operation := min(i, 1) // To start is 0, to go on is 1, and to commit is 2.
			if last {
				operation = 2
			}
			message.Reply = fmt.Sprintf("%s.%d.fail.%d.%d.$FI", reply, len(records), i+1, operation)
		}
		_ = c.connection.PublishMsg(message)
	}
}

func (c *client) sendUntilAnswered(number int, message *nats.Msg) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.open[number] != nil {
		_ = c.connection.PublishMsg(message)
		time.AfterFunc(retryEvery, func() { c.sendUntilAnswered(number, message) })
	}
}

func (c *client) replied(message *nats.Msg) {
	var ack struct {
		Type       string // Set on a fast batch's flow control.
		Seq, Count uint64
		Error      json.RawMessage
	}
	err := json.Unmarshal(message.Data, &ack)
	answer := audit.Answer{Outcome: audit.Saved, Offset: wire.Offset(ack.Seq - max(ack.Count, 1))}
	switch failed := err != nil || ack.Error != nil || ack.Type == "gap"; {
	case ack.Type == "ack", failed && c.retries:
		return
	case failed:
		answer = audit.Answer{Outcome: audit.Unknown}
	case ack.Count > 1 && !c.atomic:
		answer = audit.Answer{Outcome: audit.SavedWithoutIndex} // Other batches' entries may lie between its own.
	}
	id, _, _ := strings.Cut(message.Subject[len(c.inbox)+1:], ".")
	number, _ := strconv.Atoi(id[strings.LastIndexByte(id, '-')+1:])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if done := c.open[number]; done != nil {
		delete(c.open, number)
		done(answer)
	}
}

func (c *client) Close() {
	if c.connection != nil {
		c.connection.Close()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, done := range c.open {
		done(audit.Answer{Outcome: audit.Unknown})
	}
	clear(c.open)
}
