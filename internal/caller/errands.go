package caller

import (
	"tideline/internal/assert"
	"tideline/internal/wire"
)

// sendErrands sends the writes that are not appends. They need no numbers, because doing one twice does no harm.
func (c *Caller) sendErrands() {
	for _, call := range c.errands {
		if !call.write.inFlight && !call.ended() {
			c.sendTry(call, copyErrand(call.Request))
		}
	}
}

func copyErrand(request wire.Message) wire.Write {
	switch request := request.(type) {
	case *wire.ClientRequest:
		return new(*request)
	case *wire.HandoverRequest:
		return new(*request)
	case *wire.MemberRequest:
		return new(*request)
	}
	panic(assert.Failure("every kind of write can be copied"))
}

func (c *Caller) errandAnswered(call *Call, result *wire.Result) {
	switch {
	case call == c.appends.opening:
		c.opened(result)
	case result.Code.Saved():
		c.end(call, Outcome{Verdict: Succeeded, Result: result})
	default:
		c.fail(call, Answered, result)
	}
}
