package caller

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

// The first append is answered as unknown again and again, and all behind it as saved. The pretend log remembers as much as
// it is asked to, and answers a retry only after it has applied the rest of that round, as a leader does.
func TestAPipelineDoesNotOutrunWhatTheLogRemembers(t *testing.T) {
	for _, numbering := range []string{"issued", "named", "own numbers"} {
		t.Run(numbering, func(t *testing.T) {
			const count, setbacks = 5 * wire.MaxKeep, 3
			config := Config{Seeds: []string{addrOf(1)}, FlightBytes: DefaultBufferBytes}
			if numbering != "issued" {
				config.ClientID = "billing"
			}
			w := newWorld(config, 1)
			var round []Send
			w.sent = func(send Send) { round = append(round, send) }
			saved := 0
			w.done = func(call *Call) {
				if call.Outcome.Verdict != Succeeded {
					t.Fatalf("append %v ended with %v: %s", call.Tag, call.Outcome.Result.Code, call.Outcome.Result.Detail)
				}
				saved++
			}
			for i := 1; i <= count; i++ {
				request := appendOf("s", 1)
				if numbering == "own numbers" {
					request.Sequence = wire.Sequence(i)
				}
				w.caller.Submit(w.now, &Call{Request: request, Tag: i})
			}

			var last, remembered wire.Sequence
			unknowns := 0
			for w.settle(); saved < count && w.now < time.Minute; w.wait(time.Millisecond) {
				sends, lastBefore := round, last
				round = nil
				for _, send := range sends {
					if request, ok := send.Message.(*wire.AppendRequest); ok && request.Sequence == last+1 {
						last, remembered = last+1, min(remembered+1, wire.Sequence(request.Keep))
					}
				}
				for _, send := range sends {
					result := &wire.Result{ID: send.Message.(wire.Write).Routing().ID, Leader: 1, LeaderAddr: addrOf(1)}
					switch request, isAppend := send.Message.(*wire.AppendRequest); {
					case !isAppend:
						result.Client = "~1"
					case request.Sequence+remembered <= last:
						result.Code = wire.Unchecked
					case request.Sequence == 1 && unknowns < setbacks:
						result.Code = wire.Unknown
						unknowns++
					default:
						result.Repeat = request.Sequence <= lastBefore
					}
					w.caller.Received(w.now, send.Link, result)
				}
				w.settle()
			}
			if saved != count || last != count {
				t.Errorf("of %d appends, %d are in the log and %d were confirmed", count, last, saved)
			}
		})
	}
}
