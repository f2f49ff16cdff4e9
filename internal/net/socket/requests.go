package socket

import (
	"math/bits"
	"sync"

	"tideline/internal/core/wire"
)

// spareRequests holds appends that the replica has done with, by the power of two of their room. They would otherwise be
// a third of a leader's garbage, and each collection holds up all of its threads.
var spareRequests [17]sync.Pool

func powerFor(bytes int) int { return bits.Len(uint(max(bytes, 1) - 1)) }

// refill decodes an append of up to busyBytes, and keeps nothing of the data.
func refill(coder *wire.Coder, data []byte) (wire.Message, error) {
	power := powerFor(len(data))
	request, found := spareRequests[power].Get().(*wire.AppendRequest)
	if !found {
		request = wire.NewRefillable(1 << power)
	}
	if err := coder.Refill(request, data); err != nil {
		return nil, err
	}
	return request, nil
}

// Recycle takes back an append, which may have come from a Reader. Nothing may use it afterwards.
func Recycle(request *wire.AppendRequest) {
	if request.Room() > 0 {
		spareRequests[powerFor(request.Room())].Put(request)
	}
}
