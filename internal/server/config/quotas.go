package config

import (
	"cmp"
	"errors"
	"slices"
)

// Quotas bound what one user may have. Zero stands for the default.
type Quotas struct {
	// These are for each replica by itself.
	Connections     int `toml:"connections,omitempty"` // At each door.
	OpenReads       int `toml:"open_reads,omitempty"`
	RequestMemoryMB int `toml:"request_memory_mb,omitempty"`
	ReplyMemoryMB   int `toml:"reply_memory_mb,omitempty"`
	GroupMemoryMB   int `toml:"group_memory_mb,omitempty"`

	StateQuotas
}

// ConnectionsPerUser leaves two fifths of each door to other users, unless the quota is given.
func (c Config) ConnectionsPerUser() int {
	return cmp.Or(c.Quotas.Connections, c.Limits.Connections-c.Limits.Connections*2/5)
}

// NodeConnectionsPerUser bounds one user's connections at all doors together, and so their memory. It is the default
// quota for one door, unless that has been raised.
func (c Config) NodeConnectionsPerUser() int {
	const usual = 12_000
	return max(usual, c.ConnectionsPerUser())
}

func (q Quotas) check() error {
	const most = 1 << 30
	values := []int{q.Connections, q.OpenReads, q.RequestMemoryMB, q.ReplyMemoryMB, q.GroupMemoryMB}
	if slices.Min(values) < 0 || slices.Max(values) > most {
		return errors.New("each of [quotas] is from 1 to 2^30, or 0 for its default")
	}
	return q.checkState()
}
