package timeline

import "time"

// Overlap lets a coroutine make calls one after another that stand for calls made at the same time. Together they then
// take as long as the longest. The zero Overlap is for when no such calls are being made.
type Overlap struct {
	active           bool
	present, longest time.Duration
}

// NextCall begins one of the calls.
func (o *Overlap) NextCall() {
	o.active = true
	o.present = 0
}

// Wait is how much of a wait in the present call has not already passed during the earlier ones.
func (o *Overlap) Wait(span time.Duration) time.Duration {
	if !o.active {
		return span
	}
	o.present += span
	extra := max(o.present-o.longest, 0)
	o.longest += extra
	return extra
}
