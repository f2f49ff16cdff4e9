package web

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"time"

	"tideline/internal/core/wire"
	"tideline/internal/server/session"
)

const (
	// maxBodyBytes leaves room for the largest append in base64.
	maxBodyBytes = 16 << 20
	// maxItems bounds the lines of a body, or its JSON values. Each takes far more memory parsed than written.
	maxItems = 1 << 18

	// memoryBytes is for all bodies together. A body is charged for its copies: as it came, parsed, as a batch and as
	// a message. The first freeBytes are not charged, so that large requests cannot shut small ones out.
	//
	// Beside a user that holds all it may, another may have half of what is left. That must be enough for the largest body.
	memoryBytes  = userMemoryBytes + 2*largestCharge
	freeBytes    = 64 << 10
	bodyCopies   = 4
	bytesPerItem = 512

	// largestCharge is that of the longest body, with the most lines, and a key that is repeated on each.
	largestCharge = bodyCopies*(maxBodyBytes+wire.MaxAppendBytes) + maxItems*bytesPerItem

	// refusalPause delays the refusal of a request for want of memory. Its body has been read for nothing, and a client that
	// sends it again at once would otherwise keep a processor and the collector busy for each of its connections.
	refusalPause = 250 * time.Millisecond
)

// hold charges the visit for memory until it ends.
func (v *visit) hold(size int) error {
	charge := max(v.held+size-freeBytes, 0) - max(v.held-freeBytes, 0)
	if charge > 0 && (v.mustYield(charge) || !v.share.memory.take(charge)) {
		v.pause = refusalPause
		return refuse(wire.Busy, "too many large requests are in progress")
	}
	v.held += size
	return nil
}

// mustYield reports whether the process is too short of memory for more of the user's large requests. One alone may
// still be of any size.
func (v *visit) mustYield(charge int) bool {
	held := v.share.memory.amount()
	alone := held == max(v.held-freeBytes, 0)
	return v.Hub.IsShort() && !alone && held+charge > v.share.memory.pool.Quota/session.ShortDivisor
}

// work runs a step that takes time in proportion to the body. For a large one it waits for one of the user's workers.
func (v *visit) work(step func() error) (err error) {
	if v.held <= freeBytes {
		return step()
	}
	v.Hub.Work(v.user, func() { err = step() })
	return err
}

func (v *visit) releaseMemory() { v.releaseTo(0) }

// releaseTo gives back what the visit has been charged since it held so much.
func (v *visit) releaseTo(held int) {
	if charged := max(v.held, freeBytes) - max(held, freeBytes); charged > 0 {
		v.share.memory.release(charged)
	}
	v.held = held
}

var errBodyTooLarge = refuse(wire.TooLarge, "a body has at most %d bytes, both as it is sent and once it is decoded", maxBodyBytes)

// body is what the client sent, checked against its digests and with its Content-Encoding undone.
func (v *visit) body() ([]byte, error) {
	codings, err := v.codingsUsed()
	if err != nil {
		return nil, err
	}
	if v.request.ContentLength > maxBodyBytes {
		return nil, errBodyTooLarge
	}
	data, err := v.drain(&steadyBody{visit: v})
	if err != nil {
		return nil, asInvalid(err, "the body did not arrive whole")
	}
	v.control.SetReadDeadline(time.Time{})
	for name := range v.request.Trailer {
		if !slices.Contains(digestFields, name) {
			return nil, refuse(wire.Invalid, "only a digest may be a trailer, unlike %.64s", name)
		}
	}
	err = cmp.Or(v.checkDigests(v.request.Header, data), v.checkDigests(v.request.Trailer, data))
	for i := len(codings) - 1; i >= 0 && err == nil; i-- {
		data, err = v.expandBody(codings[i], data)
	}
	return data, err
}

// drain takes memory only as bytes arrive, so a client that promises much and sends nothing costs little, and a bomb costs
// no more than the largest body.
func (v *visit) drain(source io.Reader) ([]byte, error) {
	var data []byte
	for len(data) <= maxBodyBytes {
		if len(data) == cap(data) {
			more := min(max(len(data), 2<<10), maxBodyBytes+1-len(data))
			if err := v.hold(bodyCopies * more); err != nil {
				return nil, err
			}
			data = slices.Grow(data, more)
		}
		count, err := source.Read(data[len(data):cap(data)])
		data = data[:len(data)+count]
		if err == io.EOF && len(data) <= maxBodyBytes {
			return data, nil
		} else if err != nil && err != io.EOF {
			return nil, err
		}
	}
	return nil, errBodyTooLarge
}

// steadyBody reads a request's body, and gives it more time for as long as it keeps coming.
type steadyBody struct {
	*visit
	sinceRenewal int
}

func (s *steadyBody) Read(buffer []byte) (int, error) {
	count, err := s.request.Body.Read(buffer)
	if s.sinceRenewal += count; err == nil && s.sinceRenewal >= transferBytes {
		s.sinceRenewal = 0
		s.control.SetReadDeadline(time.Now().Add(transferTimeout))
	}
	return count, err
}

// refuseBody is for a route that takes none. Some libraries send an empty object with every POST, which says nothing.
func (v *visit) refuseBody() error {
	const longestEmpty = 16
	if v.request.ContentLength == 0 {
		return nil
	}
	start, err := io.ReadAll(io.LimitReader(v.request.Body, longestEmpty))
	if said := string(bytes.TrimSpace(start)); err != nil || len(start) == longestEmpty || said != "" && said != "{}" {
		return refuse(wire.Invalid, "this request takes no body: give its parameters in the URL")
	}
	v.control.SetReadDeadline(time.Time{})
	return nil
}

var errTooManyItems = refuse(wire.TooLarge, "a body has at most %d lines or values: split the append", maxItems)

func (v *visit) holdItems(count int) error {
	if count > maxItems {
		return errTooManyItems
	}
	return v.hold(count * bytesPerItem)
}
