package host

import (
	"tideline/internal/server/config"
	"tideline/internal/server/heap"
	"tideline/internal/server/session"
)

// sessionLimits applies the configured quotas. The limits for all users together keep their ratios to those for one.
func sessionLimits(quotas config.Quotas) session.Limits {
	limits := session.DefaultLimits()
	limits.Short = heap.Short
	if quotas.OpenReads > 0 {
		limits.UserReads = quotas.OpenReads
	}
	if quotas.RequestMemoryMB > 0 {
		limits.UserUnanswered = quotas.RequestMemoryMB << 20
		limits.AllUnanswered = limits.UserUnanswered * 3 / 2
	}
	if quotas.ReplyMemoryMB > 0 {
		limits.UserUnsent = quotas.ReplyMemoryMB << 20
		limits.AllUnsent = limits.UserUnsent * 2
	}
	return limits
}
