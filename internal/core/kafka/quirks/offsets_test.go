package quirks

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestOnlyAProcessorsOwnChangelogsArePromisedOffsets(t *testing.T) {
	const thread = "app-StreamThread-1-producer"
	request := &kmsg.ProduceRequest{TransactionID: new("app-00010203-0405-0607-0809-0a0b0c0d0e0f-1")}
	for _, row := range []struct {
		software, clientID, topic string
		placeholder               int64
		isNeeded                  bool
	}{
		{"apache-kafka-java", thread, "app-counts-changelog", noOffset, true},
		{"apache-kafka-java", thread, "app-changelog", noOffset, false},
		{"apache-kafka-java", thread, "orders-db-changelog", noOffset, false},
		{"apache-kafka-java", thread, "app-counts-repartition", beyondAllOffsets, false},
		{"apache-kafka-java", "billing", "app-counts-changelog", noOffset, false},
		{"kgo", "billing", "out", noOffset, false},
		{"sarama", "billing", "out", noOffsets, false},
		{"librdkafka", "quix", "out", noOffsets, false},
		{"librdkafka", "quix", "changelog__app--in--default", noOffsets, true},
	} {
		var c Client
		c.Recognize(row.software)
		if placeholder, isNeeded := c.UnknownOffset(row.clientID, request, row.topic); placeholder != row.placeholder || isNeeded != row.isNeeded {
			t.Errorf("%+v gets %d, %v", row, placeholder, isNeeded)
		}
	}
}
