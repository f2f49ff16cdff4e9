package kafka

import (
	"errors"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/broker"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/net/poll"
	"tideline/internal/net/socket"
	"tideline/internal/server/session"
)

const (
	// A request that may cost more than largeBytes to decode sets its connection apart. It must arrive within
	// arrivalTimeout, because others may be waiting for its memory. While nobody is short of that, bytes that keep
	// coming renew the time.
	largeBytes     = 64 << 10
	arrivalTimeout = 30 * time.Second
)

// intake is the reading side of a connection.
type intake struct {
	*connection
	reader  *socket.Reader
	renewal renewal
	err     error       // Why it has ended.
	finish  func(error) // Is told that, on a goroutine.
	// deferred is a request that turned out, once decoded, to be too laborious or too slow for a poller.
	deferred *protocol.Request
	onPoller bool
	polled   int  // How many requests have been taken there.
	timed    bool // The request that is arriving has a deadline.
	// isLimited says that it must wait for its user's rate.
	isLimited bool
}

// trickled is called while a request is slow to arrive.
func (in *intake) trickled() {
	if in.timed && in.reader.HasAmpleMemory() {
		in.renewDeadline()
	}
}

func (in *intake) renewDeadline() {
	in.session.UnlessEnded(func() { in.socket.SetReadDeadline(time.Now().Add(arrivalTimeout)) })
}

// run returns when the connection has ended, or has been left to its poller.
func (in *intake) run() {
	for in.err == nil {
		if in.mayLendReads() && poll.LeaveReads(in.socket, in.step, in.resume) {
			return
		}
		in.takeSlowly()
	}
	in.finish(in.err)
}

// step is for the poller.
func (in *intake) step() (more bool) {
	in.onPoller = true
	err := in.takeSmall()
	if more = errors.Is(err, poll.ErrWouldBlock); !more {
		in.err = err
		in.leavePoller()
	}
	return more
}

func (in *intake) resume() {
	if in.err == nil {
		in.takeSlowly()
	}
	in.run()
}

// takeSlowly takes a request that a poller must not.
func (in *intake) takeSlowly() {
	if in.deferred == nil {
		in.err = in.takeAny()
	}
	if in.deferred != nil && in.err == nil {
		in.err = in.takeDeferred()
	}
}

func (in *intake) leavePoller() {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.onPoller = false
	in.session.StopGathering(in.round)
}

// peek waits for the start of the next request, and returns its length and what decoding it may cost.
func (in *intake) peek() (length, cost int, err error) {
	prefix, err := in.reader.Peek(protocol.PrefixBytes)
	if err != nil {
		return 0, 0, err
	}
	in.isLimited = in.session.LimitsAppends() && protocol.IsProduce(prefix)
	length, err = protocol.RequestLength(prefix)
	return length, protocol.DecodeCost(prefix, length), err
}

// batchesCost waits for all of the next request. If that is a produce, it returns what the batches will be charged
// beyond their bytes, which can be a hundred times the request's length. One batch is too little to ask about.
func (in *intake) batchesCost(length int) (int, error) {
	data, err := in.reader.Peek(length)
	if err != nil {
		return 0, err
	}
	batches := protocol.CountBatches(data[:length])
	return max(batches-1, 0) * session.KafkaBatchBytes, nil
}

// takeSmall takes requests on a poller's thread. It returns nil at the first that it must not take.
func (in *intake) takeSmall() error {
	for in.deferred == nil && !in.apart.Load() {
		length, cost, err := in.peek()
		if err != nil || cost > largeBytes || in.isLimited || !in.hasRoom(false) || !in.session.Admits(cost) {
			return err
		}
		if !in.reader.Reserve(length) {
			return nil
		}
		batchesCost, err := in.batchesCost(length)
		if err != nil || batchesCost > 0 && !in.session.Admits(cost+batchesCost) {
			return err
		}
		if err := in.decode(length); err != nil {
			return err
		}
	}
	return nil
}

// takeAny waits for the next request and for room for it.
func (in *intake) takeAny() error {
	length, cost, err := in.peek()
	if err != nil {
		return err
	}
	if length > protocol.MaxWholeBytes {
		in.setApart()
		return protocol.SplitProduce(timedSource{in}, length, in.takePiece)
	}
	if !in.hasRoom(true) || !in.session.Wait(cost) || in.isLimited && !in.session.AwaitAppendRate(length, nil) {
		return net.ErrClosed
	}
	if cost > largeBytes {
		in.setApart()
	}
	if err := in.await(length, cost > largeBytes); err != nil {
		return err
	}
	batchesCost, err := in.batchesCost(length)
	if err != nil {
		return err
	}
	cost += batchesCost
	if !in.session.Wait(cost) || !in.session.Work(cost, func() { err = in.decode(length) }) {
		return net.ErrClosed
	}
	return err
}

// await waits for the next bytes. If they are costly, or hold memory that others may want, they have a deadline.
func (in *intake) await(length int, costly bool) error {
	if in.timed = costly || !in.reader.Reserve(length); in.timed {
		in.renewDeadline()
		defer in.liftDeadline()
	}
	err := in.reader.Await(length)
	in.timed = false
	return err
}

// takePiece treats a batch of a long produce as takeAny does a request.
func (in *intake) takePiece(piece protocol.Piece) error {
	in.setApart()
	cost := piece.BatchBytes + session.KafkaBatchBytes
	if !in.hasRoom(true) || !in.session.Wait(cost) || !in.session.AwaitAppendRate(piece.BatchBytes, nil) {
		return net.ErrClosed
	}
	err := in.await(piece.BatchBytes, true)
	if err != nil {
		return err
	}
	if !in.session.Work(cost, func() {
		var batch []byte
		if batch, err = in.reader.Take(piece.BatchBytes); err == nil {
			in.takeIn(piece.With(batch))
		}
	}) {
		return net.ErrClosed
	}
	return err
}

// timedSource gives a deadline to what lies between the batches of a long produce.
type timedSource struct{ in *intake }

func (s timedSource) Peek(length int) ([]byte, error) {
	if err := s.in.await(length, true); err != nil {
		return nil, err
	}
	return s.in.reader.Peek(length)
}

func (s timedSource) Take(length int) ([]byte, error) {
	if err := s.in.await(length, true); err != nil {
		return nil, err
	}
	return s.in.reader.Take(length)
}

// decode gives the next request to the conversation, or defers it.
func (in *intake) decode(length int) error {
	data, err := in.reader.Take(length)
	if err != nil {
		return err
	}
	request, err := protocol.Decode(data)
	if err != nil {
		return err
	}
	if in.renewal.serves(request.Body) {
		in.deferred = new(request)
		return nil
	}
	if broker.Laborious(request) {
		if in.onPoller || !in.apart.Load() {
			in.deferred = new(request)
			return nil
		}
		in.markApart()
	}
	in.takeIn(request)
	return nil
}

func (in *intake) takeDeferred() error {
	request := *in.deferred
	in.deferred = nil
	if in.renewal.serves(request.Body) {
		in.renew(request)
		return nil
	}
	in.setApart()
	if !in.session.Work(request.Bytes, func() { in.takeIn(request) }) {
		return net.ErrClosed
	}
	return nil
}

func (in *intake) takeIn(request protocol.Request) {
	if key := kmsg.Key(request.Body.Key()); key != kmsg.Produce && key != kmsg.Fetch { // Those are too many for a system call each.
		request.Unread = max(socket.SinceLastData(in.socket), time.Nanosecond)
	}
	submit := in.session.Submit
	if in.onPoller {
		submit = in.gather
		in.noteFootprint()
	}
	in.interjectBy(submit, func(now time.Duration) {
		if in.renewal.user.Changed() {
			in.part(errLoginEnded)
		}
		in.conversation.FromClient(now, request)
		in.noteRequest()
	})
}
