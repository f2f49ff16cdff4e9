package kafkaclient

import (
	"fmt"
	"os"
	"time"
)

var xAhead, xStall = os.Getenv("X_AHEAD") != "", os.Getenv("X_STALL") != ""

// probe times the fetches of a reader of the whole log: those of under 4 MiB, and the rest.
type probe struct {
	sentAt, began, toldAt time.Time
	stalled               bool
	count, bytes          int
	parts                 [4]time.Duration
}

func (r *Consumer) arriveTimed(responses chan<- fetched, response fetched) {
	p, whole := &r.probe, time.Now()
	if p.began.IsZero() {
		p.began, p.toldAt = whole, whole
	}
	p.parts[0] += response.firstAt.Sub(p.sentAt)
	p.parts[1] += whole.Sub(response.firstAt)
	r.receive(response)
	unpacked := time.Now()
	goOn := r.err == nil && !r.moved && r.session.live()
	if goOn && xAhead {
		r.fetch(response.source)
		r.drained = nil
	}
	more := r.show(r.visitor)
	p.parts[2] += unpacked.Sub(whole)
	p.parts[3] += time.Since(unpacked)
	p.count++
	p.bytes += len(response.body)
	every := 6 * time.Second
	if xStall {
		every = 2 * time.Second
	}
	if took := time.Since(p.toldAt); took > every {
		f, _ := os.OpenFile(os.Getenv("X_LOG"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		each := func(i int) float64 { return p.parts[i].Seconds() * 1e3 / float64(p.count) }
		fmt.Fprintf(f, "%p %.0f,%.1fM:%.0f+%.0f+%.0f+%.0f\n", r, float64(p.bytes)/1e6/took.Seconds(), float64(p.bytes)/1e6/float64(p.count), each(0), each(1), each(2), each(3))
		f.Close()
		if xStall && !p.stalled && time.Since(p.began) > 7*time.Second {
			p.stalled = true
			time.Sleep(2 * time.Second)
			p.sentAt = time.Now()
		}
		p.toldAt, p.count, p.bytes, p.parts = time.Now(), 0, 0, [4]time.Duration{}
	}
	if !more || !goOn {
		r.visitor = nil
		responses <- fetched{}
	} else if !xAhead {
		r.fetch(response.source)
		r.drained = nil
	}
}
