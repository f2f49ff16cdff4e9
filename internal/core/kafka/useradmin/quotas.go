package useradmin

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/kafka/quotavalue"
	"tideline/internal/core/wire"
)

const userEntity, producerRate, consumerRate = "user", "producer_byte_rate", "consumer_byte_rate"

// rateOf returns nil for any other key.
func rateOf(user *wire.User, key string) *uint64 {
	switch key {
	case producerRate:
		return &user.AppendRate
	case consumerRate:
		return &user.ReadRate
	}
	return nil
}

func describeQuotas(request *kmsg.DescribeClientQuotasRequest, response *kmsg.DescribeClientQuotasResponse, users wire.Users) {
	if request.Strict && len(request.Components) == 0 || len(request.Components) > 1 {
		return // Every quota here has one component.
	}
	for _, user := range users.All {
		excludes := func(c kmsg.DescribeClientQuotasRequestComponent) bool {
			isNamed := c.MatchType == kmsg.QuotasMatchTypeExact && protocol.Text(c.Match) == user.Name
			return c.EntityType != userEntity || !isNamed && c.MatchType != kmsg.QuotasMatchTypeAny
		}
		entry := kmsg.DescribeClientQuotasResponseEntry{Entity: []kmsg.DescribeClientQuotasResponseEntryEntity{{Type: userEntity, Name: &user.Name}}}
		for _, key := range []string{producerRate, consumerRate} {
			if rate := *rateOf(user, key); rate != 0 {
				entry.Values = append(entry.Values, quotavalue.Described(key, rate))
			}
		}
		if entry.Values != nil && !slices.ContainsFunc(request.Components, excludes) {
			response.Entries = append(response.Entries, entry)
		}
	}
}

func alterQuotas(request *kmsg.AlterClientQuotasRequest, draft *access.Draft) *Refusal {
	for _, entry := range request.Entries {
		if len(entry.Entity) != 1 || entry.Entity[0].Type != userEntity || entry.Entity[0].Name == nil {
			return invalid("in Tideline a quota is for one named user, and not for a client ID, an address or the default")
		}
		if err := wire.CheckUserName(*entry.Entity[0].Name); err != nil {
			return invalid("%v", err)
		}
		for _, change := range entry.Ops {
			switch name := *entry.Entity[0].Name; {
			case rateOf(draft.Peek(name), change.Key) == nil:
				return invalid("Tideline limits %s and %s, and not %.64s", producerRate, consumerRate, change.Key)
			case change.Remove && *rateOf(draft.Peek(name), change.Key) == 0:
			case change.Remove:
				*rateOf(draft.Edit(name), change.Key) = 0
			case quotavalue.Of(change) < access.MinRate:
				return invalid("%s is a whole number of bytes a second, and at least %d", change.Key, access.MinRate)
			default:
				*rateOf(draft.Edit(name), change.Key) = quotavalue.Of(change)
			}
		}
	}
	return nil
}
