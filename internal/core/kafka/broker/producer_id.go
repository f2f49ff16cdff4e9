package broker

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/state"
	"tideline/internal/core/wire"
)

// producerIDWait is how long an InitProducerId waits for the log. It is below the shortest timeout that docs/kafka.md advises.
const producerIDWait = 400 * time.Millisecond

// producerIDs gets a connection's producer IDs from the log.
//
// A client that timed out would hang up and ask for another ID, so it could not start until one commit fitted in its
// timeout. Instead it is given one of the door's spare IDs in good time. If there is none it is told to ask again, and the ID
// that it was waiting for is kept for that request.
type producerIDs struct {
	asked  wire.RequestID // Not 0 while the log is deciding.
	result *wire.Result   // Not nil until a request takes it.

	waiting *exchange // There is only one, since such a request begins when it is the oldest.
	until   time.Duration
}

func (c *Conn) initProducer(x *exchange, request *kmsg.InitProducerIDRequest) {
	if request.TransactionalID != nil {
		c.txnDesk.initTxn(x, request)
		return
	}
	ids := &c.producerIDs
	if ids.result != nil && ids.result.Code != wire.OK {
		ids.result = nil // An old failure says nothing about this request.
	}
	if ids.asked == 0 && ids.result == nil {
		ids.asked = c.nextID()
		c.tell(&wire.ClientRequest{Route: wire.Route{ID: ids.asked}, Action: wire.OpenID})
	}
	ids.waiting = x
	ids.until = c.now + producerIDWait
	x.awaited++
}

// receive reports whether the reply was the one that it awaited.
func (ids *producerIDs) receive(reply wire.Message) bool {
	result, isResult := reply.(*wire.Result)
	if !isResult || ids.asked == 0 || result.ID != ids.asked {
		return false
	}
	ids.asked = 0
	ids.result = new(*result) // The reply may be only lent.
	return true
}

// advance answers the waiting request if it is time, and otherwise says when it will be.
func (ids *producerIDs) advance(now time.Duration, takeSpare func() (int64, bool)) (wakeAt time.Duration) {
	if ids.waiting == nil {
		return Never
	}
	if ids.result == nil && now < ids.until {
		return ids.until
	}
	result := wire.Result{Code: wire.Unknown}
	if ids.result != nil {
		result = *ids.result
	}
	response := ids.waiting.response.(*kmsg.InitProducerIDResponse)
	switch result.Code {
	case wire.OK:
		response.ProducerID = state.ProducerID(result.Client)
	case wire.OverQuota:
		response.ErrorCode = protocol.PolicyViolation
	case wire.Denied:
		response.ErrorCode = protocol.ClusterAuthorizationFailed
	default:
		answerWithSpare(response, takeSpare)
	}
	ids.waiting.awaited--
	ids.waiting = nil
	ids.result = nil
	return Never
}

func answerWithSpare(response *kmsg.InitProducerIDResponse, takeSpare func() (int64, bool)) {
	if takeSpare != nil {
		if spare, found := takeSpare(); found {
			response.ProducerID = spare
			return
		}
	}
	response.ErrorCode = protocol.CoordinatorLoadInProgress // Every client takes this to mean "ask again".
}
