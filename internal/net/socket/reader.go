package socket

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"tideline/internal/core/base/prefetch"
	"tideline/internal/core/wire"
	"tideline/internal/net/poll"
)

const (
	quietBytes = 2 << 10  // The buffer that every connection keeps.
	busyBytes  = 64 << 10 // The buffer that a connection borrows while its reads are large.
)

var busyBuffers = sync.Pool{New: func() any { return new([busyBytes]byte) }}

// Reader decodes the messages on a connection. Each message gets memory of its own, so that whoever keeps one keeps
// no more than twice its size.
type Reader struct {
	source   io.Reader
	watched  stallWatch // The source again, for the rest of a message that holds a claim.
	claim    claim      // For the borrowed buffer, or for a large message that is arriving or is all of unread.
	unread   []byte
	busy     bool // Whether the last read would have filled the quiet buffer.
	borrowed *[busyBytes]byte
	coder    wire.Coder
	quiet    [quietBytes]byte
}

// NewReader reads from a source. A nil allowance trusts the source to send what its headers announce.
func NewReader(source io.Reader, allowance *Allowance) *Reader {
	r := &Reader{source: source, claim: claim{allowance: allowance}}
	r.watched = stallWatch{source: source, claim: &r.claim}
	return r
}

// Batch returns the next message and any that have wholly arrived behind it, reusing the memory of an earlier
// result. With an error it returns the messages that came before the error.
func (r *Reader) Batch(spent []wire.Message) ([]wire.Message, error) {
	batch := spent[:0]
	for len(batch) == 0 || r.Ready() {
		message, err := r.Next()
		if err != nil {
			return batch, err
		}
		batch = append(batch, message)
	}
	return batch, nil
}

// ChargeTo replaces the reader's allowance, once it is known whose connection this is. If the connection stalls while
// the allowance is short, evict is called once. It must make the reading fail, and must not block. Close must follow.
func (r *Reader) ChargeTo(allowance *Allowance, evict func()) {
	r.unread = bytes.Clone(r.unread) // A buffer that was borrowed during the login is charged to nobody.
	r.returnBuffer()
	r.claim = claim{allowance: allowance}
	r.watched.allowance = allowance
	r.watched.evict = evict
	allowance.watches.add(&r.watched)
}

// OnTrickle has report called every wire.TrickleTime, for as long as bytes of one message keep arriving. It must not block.
func (r *Reader) OnTrickle(report func()) { r.watched.onTrickle = report }

// HasAmpleMemory reports whether the reader's allowance is far from used up, so that nobody waits for what it holds.
func (r *Reader) HasAmpleMemory() bool { return r.claim.allowance.isAmpleThroughout() }

// Close undoes ChargeTo. It leaves the source open.
func (r *Reader) Close() {
	r.Release()
	r.watched.allowance.watches.remove(&r.watched)
}

// Reserve reports whether a message of this length can be read without waiting for the allowance, and if so makes sure
// of that. A poller, which must never wait, calls it first.
func (r *Reader) Reserve(length int) bool {
	if length <= quietBytes || length <= len(r.unread) {
		return true
	}
	return length <= busyBytes && r.tryBorrow()
}

func (r *Reader) tryBorrow() bool {
	if r.borrowed != nil {
		return true
	}
	if !r.claim.tryGrowTo(busyBytes) {
		return false
	}
	r.borrowed = busyBuffers.Get().(*[busyBytes]byte)
	return true
}

// chooseBuffer returns a buffer of at least need bytes. It waits for the allowance only if the quiet one is too small.
func (r *Reader) chooseBuffer(need int) []byte {
	needed := need > quietBytes
	useful := r.busy && !r.claim.overdrawn && r.claim.allowance.isAmple()
	if !needed && !useful {
		return r.quiet[:]
	}
	if r.tryBorrow() {
		return r.borrowed[:]
	}
	if !needed {
		return r.quiet[:]
	}
	r.claim.growTo(busyBytes)
	r.borrowed = busyBuffers.Get().(*[busyBytes]byte)
	return r.borrowed[:]
}

func (r *Reader) returnBuffer() {
	if r.borrowed != nil {
		busyBuffers.Put(r.borrowed)
		r.borrowed = nil
		r.Release()
	}
}

// Await reads until the next bytes have all arrived, so that Next or Take will not touch the connection. A large
// message stays charged to the allowance until one of those takes it, or until Release.
func (r *Reader) Await(length int) error {
	if length <= busyBytes || len(r.unread) >= length {
		return r.fill(length)
	}
	err := r.fillLarge(length)
	if err != nil {
		r.Release()
	}
	return err
}

// Release gives back to the allowance whatever the reader holds of it.
func (r *Reader) Release() { r.claim.release() }

// Ready reports whether Next can return without touching the connection.
func (r *Reader) Ready() bool {
	if len(r.unread) < wire.MessageHeaderBytes {
		return false
	}
	length, err := wire.MessageLength(r.unread)
	return err != nil || length <= len(r.unread)
}

// Length waits for the next message's header and returns the size of the message, which stays unread.
func (r *Reader) Length() (int, error) {
	header, err := r.Peek(wire.MessageHeaderBytes)
	if err != nil {
		return 0, err
	}
	return wire.MessageLength(header)
}

// Peek waits for a few bytes, which stay unread. With Take, it serves protocols that frame their messages otherwise.
func (r *Reader) Peek(length int) ([]byte, error) {
	r.watched.reset() // A poller comes back because bytes have, though it may find no room to read them.
	err := r.fill(length)
	return r.unread, err
}

// Next returns the next message.
func (r *Reader) Next() (wire.Message, error) {
	length, err := r.Length()
	if err != nil {
		return nil, err
	}
	if length <= busyBytes {
		if err := r.fill(length); err != nil {
			return nil, err
		}
		if data := r.unread[:length]; wire.HoldsAppend(data) {
			r.unread = r.unread[length:]
			return refill(&r.coder, data)
		}
	}
	data, err := r.Take(length)
	if err != nil {
		return nil, err
	}
	return r.coder.Decode(data)
}

// Take returns the next bytes, in memory of their own.
func (r *Reader) Take(length int) ([]byte, error) {
	if err := r.Await(length); err != nil {
		return nil, err
	}
	if length > busyBytes {
		data := r.unread
		r.unread = nil
		r.Release()
		return data, nil
	}
	data := bytes.Clone(r.unread[:length])
	r.unread = r.unread[length:]
	return data, nil
}

// fill reads until at least need bytes are unread.
func (r *Reader) fill(need int) error {
	if len(r.unread) >= need {
		return nil
	}
	buffer := r.chooseBuffer(need)
	kept := copy(buffer, r.unread)
	if len(buffer) == quietBytes {
		r.returnBuffer()
	}
	source := r.source
	if need > quietBytes {
		source = &r.watched
	}
	count, err := io.ReadAtLeast(source, buffer[kept:], need-kept)
	if r.unread = buffer[:kept+count]; count > 0 {
		r.busy = kept+count >= quietBytes
	}
	switch {
	case err == nil:
		r.watched.endMessage()
	case !errors.Is(err, poll.ErrWouldBlock):
		r.Release()
	case len(r.unread) == 0:
		r.unread = nil
		r.returnBuffer() // The poller's next connection then gets one that is still in the processor's cache.
	}
	return err
}

// fillLarge reads straight into the message's own memory. For a source that is not trusted, that memory grows only
// as bytes arrive, so a header that promises much and delivers nothing costs little.
func (r *Reader) fillLarge(length int) error {
	data := r.unread
	r.unread, r.busy = nil, false
	for len(data) < length {
		size := length
		if r.claim.allowance != nil {
			size = min(length, max(4*len(data), busyBytes))
			r.claim.growTo(size)
		}
		grown := uncleared(size)
		kept := copy(grown, data)
		if r.borrowed != nil {
			busyBuffers.Put(r.borrowed) // The claim is now for the message.
			r.borrowed = nil
		}
		if _, err := io.ReadFull(&r.watched, grown[kept:]); err != nil {
			return err
		}
		data = grown
	}
	r.watched.endMessage()
	r.unread = data
	return nil
}

// Footprint adds the memory that every read touches.
func (r *Reader) Footprint(f *prefetch.Footprint) {
	prefetch.Include(f, &r.watched)
	prefetch.Include(f, &r.unread)
}
