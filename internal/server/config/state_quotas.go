package config

import (
	"cmp"
	"fmt"
	"slices"

	"tideline/internal/core/state/quota"
	"tideline/internal/core/wire"
)

// StateQuotas bound what users make the log remember. They are part of [quotas], and the leader's are the ones that count.
type StateQuotas struct {
	StateQuota                          // For every user. Zero stands for the default.
	TotalStateMB  int64                 `toml:"total_state_mb,omitempty"`
	TotalStreamMB int64                 `toml:"total_stream_mb,omitempty"`
	Users         map[string]StateQuota `toml:"users,omitempty"` // Zero stands for what every user gets.
}

// StateQuota is for one user.
type StateQuota struct {
	Streams      int64 `toml:"streams,omitempty"`
	ClientIDs    int64 `toml:"client_ids,omitempty"`
	Groups       int64 `toml:"groups,omitempty"`
	Offsets      int64 `toml:"offsets,omitempty"`
	Partitions   int64 `toml:"partitions,omitempty"`
	GroupStateMB int64 `toml:"group_state_mb,omitempty"`
	// StateMB caps all of one user's state. It is off because each user's share of the total bounds that already. Set it to
	// hold a user below its share. See journal/decisions/security/quotas.md.
	StateMB int64 `toml:"state_mb,omitempty"`
}

func (q StateQuotas) resolve() quota.Quotas {
	quotas := quota.Defaults()
	quotas.Default = q.StateQuota.over(quotas.Default)
	quotas.TotalBytes = cmp.Or(q.TotalStateMB*mebibyte, quotas.TotalBytes)
	quotas.TotalStreamBytes = cmp.Or(q.TotalStreamMB*mebibyte, quotas.TotalStreamBytes)
	quotas.Users = make(map[string]quota.Quota, len(q.Users))
	for user, quota := range q.Users {
		quotas.Users[user] = quota.over(quotas.Default)
	}
	return quotas
}

func (q StateQuota) over(base quota.Quota) quota.Quota {
	return quota.Quota{
		Streams:    cmp.Or(q.Streams, base.Streams),
		ClientIDs:  cmp.Or(q.ClientIDs, base.ClientIDs),
		Groups:     cmp.Or(q.Groups, base.Groups),
		Offsets:    cmp.Or(q.Offsets, base.Offsets),
		Partitions: cmp.Or(q.Partitions, base.Partitions),
		GroupBytes: cmp.Or(q.GroupStateMB*mebibyte, base.GroupBytes),
		StateBytes: cmp.Or(q.StateMB*mebibyte, base.StateBytes),
	}
}

func (q StateQuotas) checkState() error {
	values := append(q.values(), q.TotalStateMB, q.TotalStreamMB)
	for user, quota := range q.Users {
		if err := wire.CheckUserName(user); err != nil {
			return fmt.Errorf("[quotas.users]: %w", err)
		}
		values = append(values, quota.values()...)
	}
	const most = 1 << 30
	if slices.Min(values) < 0 || slices.Max(values) > most {
		return fmt.Errorf("each of [quotas] is from 1 to %d, or 0 for its default", most)
	}
	return nil
}

func (q StateQuota) values() []int64 {
	return []int64{q.Streams, q.ClientIDs, q.Groups, q.Offsets, q.Partitions, q.GroupStateMB, q.StateMB}
}
