package kafka

import "fmt"

// StartHopper sets a lone consumer reading from where the group has committed. It goes on as the members did under the
// faults, hopping between brokers and asking for a few bytes at a time. That may be slow, but must never stall. It is
// outside the group so that the group's limit in all still covers every partition.
func (k *Clients) StartHopper() {
	if len(k.consumers) == 0 {
		return
	}
	k.hopper = &consumer{client: k.newClient("kafka-hopper", 0), hops: true}
	for number := range partitions {
		k.hopper.owned = append(k.hopper.owned, byte(number))
		k.hopper.positions[number] = max(k.committedEnds[number], k.oldest(number))
	}
	k.hopper.step()
}

// StopHopper makes the hopper's present fetch its last.
func (k *Clients) StopHopper() { k.hopper = nil }

func (c *consumer) hop() {
	if c == c.hopper {
		c.withLeader(c.fetch)
	}
}

// UnreadByHopper is Unread for the hopper.
func (k *Clients) UnreadByHopper() string {
	if k.hopper == nil {
		return ""
	}
	for number, position := range k.hopper.positions {
		if position < k.end(number) && position >= k.oldest(number) {
			return fmt.Sprintf("the hopper has read partition %d only as far as offset %d", number, position)
		}
	}
	return ""
}
