package kafka

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/sim/ledger"
)

// noteErrands tells the ledger of the door's writes that change a topic or begin a transactional producer. They are for the oldest
// request that is left, and these clients name one topic in each.
func (c *connection) noteErrands(sent []wire.Message) {
	for _, message := range sent {
		ticket := wire.TicketOf(message)
		if step, isTxn := message.(*wire.TxnRequest); ticket == nil || isTxn && step.Action != wire.InitTxn {
			continue
		}
		call := &c.awaited[0]
		if call.errand == nil {
			call.errand = ledger.BeginErrand(c.Ledger, wire.CopyForTicket(message))
		}
		call.errand.Holds(ticket.TicketID)
	}
}

// endErrand is given nil if the connection broke.
func (a awaited) endErrand(response kmsg.Response) {
	if a.errand == nil || a.isGivenUp {
		return
	}
	code := protocol.RequestTimedOut
	switch response := response.(type) {
	case *kmsg.CreateTopicsResponse:
		code = response.Topics[0].ErrorCode
	case *kmsg.DeleteTopicsResponse:
		code = response.Topics[0].ErrorCode
	case *kmsg.InitProducerIDResponse:
		code = response.ErrorCode
	}
	isUnknown := code == protocol.RequestTimedOut || code == protocol.NotCoordinator
	a.errand.End(code == protocol.None, code != protocol.None && !isUnknown)
}
