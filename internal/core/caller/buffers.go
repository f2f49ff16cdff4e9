package caller

import (
	"math/bits"
	"slices"
)

// stripeBuffers recycles the memory of entries that arrive before their stripe's turn. Most of a heavy read does, so
// otherwise a reader of everything would make garbage as fast as the log grows.
type stripeBuffers struct {
	spare      [][]byte
	spareBytes int
	delivered  [][]byte // The driver may be using these until its next call.
}

const maxSpareStripeBytes = 32 << 20

// clone copies data into memory of less than twice its size.
func (b *stripeBuffers) clone(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	capacity := 1 << bits.Len(uint(len(data)-1))
	at := slices.IndexFunc(b.spare, func(buffer []byte) bool { return cap(buffer) == capacity })
	if at < 0 {
		return append(make([]byte, 0, capacity), data...)
	}
	buffer := b.spare[at]
	b.spare = slices.Delete(b.spare, at, at+1)
	b.spareBytes -= capacity
	return append(buffer[:0], data...)
}

// noteDelivered takes a clone that is now among the effects.
func (b *stripeBuffers) noteDelivered(buffer []byte) {
	if cap(buffer) > 0 {
		b.delivered = append(b.delivered, buffer)
	}
}

// reclaim is called once the driver has carried out the effects.
func (b *stripeBuffers) reclaim() {
	const maxSpareBuffers = 256
	for _, buffer := range b.delivered {
		b.spare = append(b.spare, buffer)
		b.spareBytes += cap(buffer)
	}
	b.delivered = emptied(b.delivered)
	for len(b.spare) > maxSpareBuffers || b.spareBytes > maxSpareStripeBytes {
		b.spareBytes -= cap(b.spare[0])
		b.spare = slices.Delete(b.spare, 0, 1)
	}
}
