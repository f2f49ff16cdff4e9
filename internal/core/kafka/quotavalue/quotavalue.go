// Package quotavalue converts whole numbers to and from the floats in which Kafka sends quotas. Pure code may have no
// floats, whose rounding can differ between processors. These conversions are the same on all.
package quotavalue

import (
	"math"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// Described is exact up to 2^53.
func Described(key string, value uint64) kmsg.DescribeClientQuotasResponseEntryValue {
	return kmsg.DescribeClientQuotasResponseEntryValue{Key: key, Value: float64(value)}
}

// Of returns 0 for anything but a whole number from 0 to 2^63.
func Of(change kmsg.AlterClientQuotasRequestEntryOp) uint64 {
	if change.Value < 0 || change.Value > 1<<63 || change.Value != math.Trunc(change.Value) {
		return 0
	}
	return uint64(change.Value)
}
