package web

import (
	"context"
	"time"
)

// hangUpGrace is how long a request goes on without beginning to answer, once its client has stopped sending.
const hangUpGrace = defaultTimeout

// outlastHangUp gives the visit a context that does not end with its client's input. Package http takes that for a client
// that has gone, but it may only have shut its sending side, and still be listening (RFC 9112, 9.6). Only a write can tell
// the two apart, so an answer that has begun goes on until one fails.
func (v *visit) outlastHangUp() (finish func()) {
	if v.serving == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(v.serving)
	v.ctx = ctx
	stop := context.AfterFunc(v.request.Context(), func() {
		select {
		case <-ctx.Done():
		case <-time.After(hangUpGrace):
			if !v.answering.Load() {
				cancel()
			}
		}
	})
	return func() {
		stop()
		cancel()
	}
}
