package feed

import (
	"fmt"

	"tideline/internal/core/base/assert"
	"tideline/internal/core/base/fair"
	"tideline/internal/core/wire"
)

// The memory that open reads and waiting queries may hold.
const (
	maxConnectionBytes = 16 << 20
	maxTotalBytes      = 128 << 20
	maxUserBytes       = maxTotalBytes * 3 / 4 // It has less when others hold some: see package fair.
	// A connection that holds no more than guaranteedBytes is served even when others have taken the total.
	guaranteedBytes = 4 << 10
)

// About what things take, apart from the names in them.
const (
	readBytes         = 512
	subscriptionBytes = 128
	queryBytes        = 256
	nameBytes         = 32
	barrierBytes      = 384 // It may be all that keeps a cancelled read in memory.
)

// Footprint is about how much memory a request holds until it ends, or 0 if it is not for the feed.
func Footprint(request wire.Message) int {
	switch request := request.(type) {
	case *wire.ReadRequest:
		return readBytes + len(request.Filter.Prefix) + namesBytes(request.Streams, subscriptionBytes)
	case *wire.EndRequest:
		return queryBytes + namesBytes(request.Streams, nameBytes)
	case *wire.CatalogRequest:
		return queryBytes + len(request.Group) + len(request.Prefix) + len(request.FromName) +
			namesBytes(request.Txns, nameBytes) + namesBytes(request.Topics, nameBytes) + namesBytes(request.Cursors, nameBytes)
	}
	return 0
}

func namesBytes(names []string, overhead int) int {
	bytes := len(names) * overhead
	for _, name := range names {
		bytes += len(name)
	}
	return bytes
}

// reserve charges a connection for memory, or returns the refusal of the request that wanted it.
func (f *Feed) reserve(reader *Reader, bytes int) *wire.Result {
	wanted := reader.heldBytes + bytes
	if wanted > maxConnectionBytes {
		return &wire.Result{Code: wire.Busy, Detail: fmt.Sprintf(
			"a connection's open reads and waiting queries take at most %d MiB: end some first", maxConnectionBytes>>20)}
	}
	if wanted > guaranteedBytes && !memoryFor(reader.User).Allows(bytes, f.heldByUser[reader.User], f.heldBytes) {
		return &wire.Result{Code: wire.Busy, Detail: "this replica has no memory for more of this user's reads and queries: try another, or add a relay"}
	}
	f.hold(reader, bytes)
	return nil
}

// memoryFor gives everything to the empty name, since without security there is no other user to keep room for.
func memoryFor(user string) fair.Pool {
	if user == "" {
		return fair.Pool{Size: maxTotalBytes, Quota: maxTotalBytes}
	}
	return fair.Pool{Size: maxTotalBytes, Quota: maxUserBytes}
}

// hasSpare reports whether memory can be used for something optional, and still leave half for requests.
func (f *Feed) hasSpare(reader *Reader, bytes int) bool {
	return reader.heldBytes+bytes <= maxConnectionBytes/2 && f.heldBytes+bytes <= maxTotalBytes/2
}

func (f *Feed) hold(reader *Reader, bytes int) {
	reader.heldBytes += bytes
	f.heldByUser[reader.User] += bytes
	f.heldBytes += bytes
}

func (f *Feed) free(reader *Reader, bytes int) {
	reader.heldBytes -= bytes
	f.heldByUser[reader.User] -= bytes
	f.heldBytes -= bytes
	assert.That(reader.heldBytes >= 0, "a connection frees only memory that it holds")
}
