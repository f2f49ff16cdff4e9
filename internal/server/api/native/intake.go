package native

import (
	"errors"
	"net"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
	"tideline/internal/server/session"
)

const (
	// A message over largeBytes, or beyond its user's allowance, must arrive within arrivalTimeout, because others may be
	// waiting for its memory. While nobody is short of that, bytes that keep coming renew the time.
	largeBytes     = 64 << 10
	arrivalTimeout = 30 * time.Second
	// batchMessages bounds how many requests are decoded before they are submitted, and so charged.
	batchMessages = 256
)

// intake is the reading side of a connection. It leaves small requests to a poller, if there is one. A goroutine
// takes those that must wait for room, or that may take long to decode or decompress.
type intake struct {
	connection net.Conn
	reader     *socket.Reader
	client     *session.Session
	replies    *outlet
	round      *poll.Round // Not nil while the poller has the connection.
	ended      func(error) // The error is nil if it was the session that ended first.

	batch []wire.Message // Decoded, and not yet submitted.
	cost  int            // Of the batch.
	// deferred is a request that turned out, once decoded, to be one for the connection's own goroutine.
	deferred wire.Message

	isLimited bool // The request that is arriving must wait for its user's rate.
	timed     bool // The request that is arriving has a deadline.
	watching  bool // The client has pinged with Watch.
}

// trickled is called while a request is slow to arrive.
func (in *intake) trickled() {
	if in.watching {
		in.client.TellArriving()
	}
	if in.timed && in.reader.HasAmpleMemory() {
		in.client.UnlessEnded(func() { in.connection.SetReadDeadline(time.Now().Add(arrivalTimeout)) })
	}
}

// run returns when the connection has ended, or has been left to its poller.
func (in *intake) run() {
	round := poll.RoundOf(in.connection)
	var err error
	step := func() bool {
		in.round = round
		if err = in.takeSmall(func() bool { return true }); errors.Is(err, poll.ErrWouldBlock) {
			return true
		}
		in.client.StopGathering(round)
		in.round = nil
		return false
	}
	resume := func() {
		if err != nil {
			in.ended(err)
		} else if in.takeSlowly() {
			in.run()
		}
	}
	for !poll.LeaveReads(in.connection, step, resume) && in.takeSlowly() {
	}
}

// takeSlowly takes a request that a poller must not, and reports whether the connection goes on.
func (in *intake) takeSlowly() (open bool) {
	var err error
	if in.deferred != nil {
		cost := session.Cost(in.deferred)
		open = in.client.Wait(cost) && in.client.Work(cost, in.submitDeferred)
	} else {
		open, err = in.takeAny()
	}
	if !open || err != nil {
		in.ended(err)
		return false
	}
	return true
}

// peek waits for the start of the next request, and returns its length and what decoding it may cost.
func (in *intake) peek() (length, cost int, err error) {
	length, err = in.reader.Length()
	if err != nil {
		return 0, 0, err
	}
	start, err := in.reader.Peek(min(length, wire.MessageHeaderBytes+1))
	if err != nil {
		return 0, 0, err
	}
	in.isLimited = in.client.LimitsAppends() && wire.BeginsAppend(start)
	cost, err = wire.CheckRequest(start)
	return length, cost, err
}

// takeSmall submits requests while there are more. It returns nil at the first that it must not take.
func (in *intake) takeSmall(more func() bool) error {
	defer in.submit()
	for in.deferred == nil && more() {
		length, cost, err := in.peek()
		if err != nil || length > largeBytes || !in.client.Admits(in.cost+cost) || in.isLimited {
			return err
		}
		if !in.reader.Reserve(length) {
			return nil
		}
		if err := in.decode(cost); err != nil {
			return err
		}
		if len(in.batch) >= batchMessages {
			in.submit()
		}
	}
	return nil
}

// takeAny waits for the next request and for room for it. It also takes the small ones that arrived with it.
func (in *intake) takeAny() (open bool, err error) {
	length, cost, err := in.peek()
	if err != nil || !in.client.Wait(cost) {
		return false, err
	}
	if in.isLimited && !in.client.AwaitAppendRate(length, in.trickled) {
		return false, nil
	}
	in.timed = length > largeBytes || !in.reader.Reserve(length)
	if in.timed {
		in.connection.SetReadDeadline(time.Now().Add(arrivalTimeout))
	}
	if err := in.reader.Await(length); err != nil {
		return false, err
	}
	if in.timed {
		in.timed = false
		// This also lifts the deadline that the end of the session sets, but then Work reports that end.
		in.connection.SetReadDeadline(time.Time{})
	}
	open = in.client.Work(cost, func() {
		err = in.decode(cost)
		if err == nil {
			err = in.takeSmall(in.reader.Ready)
		}
		in.submitDeferred()
	})
	return open, err
}

// decode adds the next request to the batch, or defers it. The session has room for admitted bytes of it.
func (in *intake) decode(admitted int) error {
	request, err := in.reader.Next()
	if err != nil {
		return err
	}
	switch request := request.(type) {
	case *wire.Ping:
		in.watching = in.watching || request.Watch
	case *wire.Hello: // The requests behind it would otherwise be refused as malformed.
		if request.Version < wire.FirstProtocolVersion {
			return wire.ProtocolError(request.Version)
		}
		in.replies.predatesStamps.Store(request.Version < wire.StampsProtocolVersion)
	}
	cost := session.Cost(request)
	if isCompressed(request) || cost > admitted+largeBytes && !in.client.Admits(in.cost+cost) {
		in.deferred = request
		return nil
	}
	in.batch = append(in.batch, request)
	in.cost += cost
	return nil
}

func (in *intake) submit() {
	if len(in.batch) > 0 && in.round != nil {
		in.client.Gather(in.round, in.batch...)
	} else if len(in.batch) > 0 {
		in.client.Submit(in.batch...)
	}
	clear(in.batch)
	in.batch = in.batch[:0]
	in.cost = 0
}

func (in *intake) submitDeferred() {
	if in.deferred != nil {
		in.client.Submit(in.deferred)
		in.deferred = nil
	}
}

// isCompressed reports whether a message, however small, may take as long to check as the largest append.
func isCompressed(message wire.Message) bool {
	request, ok := message.(*wire.AppendRequest)
	return ok && slices.ContainsFunc(request.Batches, func(part wire.StreamBatch) bool { return part.Batch.Compressed() })
}
