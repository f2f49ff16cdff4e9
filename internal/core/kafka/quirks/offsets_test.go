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
		want                      OffsetAnswer
	}{
		{"apache-kafka-java", thread, "app-counts-changelog", PromisedOffset},
		{"apache-kafka-java", thread, "app-changelog", noOffset},
		{"apache-kafka-java", thread, "orders-db-changelog", noOffset},
		{"apache-kafka-java", thread, "app-counts-repartition", beyondAllOffsets},
		{"apache-kafka-java", "billing", "app-counts-changelog", noOffset},
		{"kgo", "billing", "out", negativeOffset},
		{"sarama", "billing", "out", negativeOffset},
		{"librdkafka", "quix", "out", negativeOffset},
		{"librdkafka", "quix", "changelog__app--in--default", PromisedOffset},
	} {
		var c Client
		c.Recognize(row.software)
		if got := c.OffsetAnswer(row.clientID, request, row.topic); got != row.want {
			t.Errorf("%+v gets %d", row, got)
		}
	}
	if first, last := negativeOffset.Of(0), negativeOffset.Of(1<<52); first >= last || last+1<<31 >= 0 {
		t.Errorf("the numbers go from %d to %d", first, last)
	}
}
