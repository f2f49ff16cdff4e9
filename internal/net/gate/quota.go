package gate

import (
	"fmt"
	"sync"

	"tideline/internal/core/base/fair"
)

// UserQuota bounds each user's connections at all the gates that share it. A connection holds stacks that nothing else
// is charged for, so a quota for each port alone would let one user hold three times as much.
//
// It also bounds their TLS buffers. One grows to about 40 KiB with the first large request, and never shrinks.
type UserQuota struct {
	// Total, unless it is 0, bounds the connections of everyone together. Set it before the first.
	Total int
	// Count, unless it is nil, says how many users there are. A few connections are kept for each.
	Count func() int

	limit       int
	bufferLimit int

	mutex    sync.Mutex
	all      int
	held     map[string]int
	buffered map[string]int
}

// NewUserQuota allows each user this many connections.
func NewUserQuota(limit int) *UserQuota {
	const leastBufferLimit, bufferBytesEach = 160 << 20, 12 << 10
	return &UserQuota{
		limit: limit, bufferLimit: max(leastBufferLimit, limit*bufferBytesEach),
		held: make(map[string]int), buffered: make(map[string]int),
	}
}

// others is how many users a user must leave room for.
func (q *UserQuota) others() int {
	if q == nil || q.Count == nil {
		return 0
	}
	return max(q.Count()-1, 0)
}

func (q *UserQuota) take(user string) error {
	if q == nil {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.Total > 0 && q.all >= q.Total {
		return fmt.Errorf("this node has %d connections, which is all that its limit on open files allows", q.all)
	}
	if user != "" && q.held[user] >= q.limit {
		return fmt.Errorf("user %q has %d connections to this node: close some, or raise quotas.connections", user, q.limit)
	}
	files := fair.Places(q.Total, q.limit, q.others())
	if user != "" && q.Total > 0 && !files.Allows(1, q.held[user], q.all) {
		return fmt.Errorf("user %q has its share of this node's open files: close some connections, or raise that limit", user)
	}
	q.all++
	q.held[user]++
	return nil
}

func (q *UserQuota) holdBuffer(user string, bytes int) bool {
	if q == nil {
		return true
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if user != "" && q.buffered[user]+bytes > q.bufferLimit {
		return false
	}
	q.buffered[user] += bytes
	return true
}

func (q *UserQuota) release(user string, bufferBytes int) {
	if q == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.all--
	q.held[user]--
	q.buffered[user] -= bufferBytes
}
