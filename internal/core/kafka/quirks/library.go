package quirks

import (
	"strings"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// library is the client's, where its habits matter. It names itself in ApiVersions.
type library int

const (
	otherLibrary library = iota
	franzGo
	java
	librdkafka
	sarama
)

// keepsBatches reports whether the library is known to renumber a batch as it is. Any other may put its records into other batches.
func (l library) keepsBatches() bool { return l == java || l == franzGo }

// keepsDates reports whether the library is known to leave its records' times alone when it renumbers them.
func (l library) keepsDates() bool { return l.keepsBatches() || l == librdkafka }

// mayStartAgain reports whether the library may go back to number 0 without raising its epoch, as franz-go does after a purge.
func (l library) mayStartAgain() bool { return l != java && l != sarama }

// waitsForVersions reports whether the library is known to send nothing until its ApiVersions is answered.
func (l library) waitsForVersions() bool { return l == java || l == franzGo || l == librdkafka }

// keepsTimes reports whether a producer is known not to be kafkajs, which dates each try anew and gives no name.
func (l library) keepsTimes(produceVersion int16) bool {
	const lastKafkaJSProduce = 7
	return produceVersion > lastKafkaJSProduce || l == librdkafka
}

// opensAlone reports whether the library sends nothing behind number 0 until that is answered.
func (l library) opensAlone() bool { return l == franzGo }

// Recognize takes in what the client calls its software.
func (c *Client) Recognize(software string) {
	c.fileSuccesses()
	c.library = libraryOf(software)
}

// AsksAtRandom reports whether the client asks a broker drawn at random who leads, once it has its first list of all topics.
func (c *Client) AsksAtRandom() bool { return c.library == sarama }

// NeverRenumbers is for wire.TxnRef. sarama leaves a gap where a batch has failed.
func (c *Client) NeverRenumbers() bool { return c.library == sarama }

// MayIgnoreFailures is for wire.TxnRequest, and is asked of a request that adds to a transaction. Of the known libraries only kafkajs
// lets a program commit after a send has failed. It gives no name, and sends version 1.
func (c *Client) MayIgnoreFailures(adding kmsg.Request) bool {
	return c.library == otherLibrary && adding.GetVersion() == 1
}

// MayRepeatOldCommits reports whether the client may be Flink, which repeats its checkpoint's commits, and starts only if each
// succeeds or is fenced. Nothing tells it from another Java program.
func (c *Client) MayRepeatOldCommits() bool { return c.library == java }

// MayMoveOnRefusal reports whether the client may ask any broker who leads after any refusal of a batch, as sarama and kafkajs do.
func (c *Client) MayMoveOnRefusal() bool { return c.library == sarama || c.library == otherLibrary }

// AsksInTurn reports whether the client asks each of its brokers for metadata in turn, however often one has been silent.
func (c *Client) AsksInTurn() bool { return c.library == franzGo }

// PausesAfterRefusal reports whether a batch's error can cost the client 5 s, until its metadata is old enough to refresh.
// After a lost connection it dials again at once.
func (c *Client) PausesAfterRefusal() bool { return c.library == franzGo }

// NeedsDeadBrokersListed reports whether the client hangs if a broker that it remembers as a group's coordinator is no longer
// listed. librdkafka's transactional producer looks for another only when a connection to that one fails, and it stops making those.
func (c *Client) NeedsDeadBrokersListed() bool { return c.library == librdkafka }

// RepeatsAfterHangUp reports whether the library by default sends an admin call again if its connection is lost.
func (c *Client) RepeatsAfterHangUp() bool { return c.library == java || c.library == franzGo }

// RepeatsNoAdminCall reports whether the library passes every failure of an admin call on to its program.
func (c *Client) RepeatsNoAdminCall() bool { return c.library == librdkafka }

// AltersAtRandom reports whether the library sends each change of settings to a broker drawn at random, and never repeats one.
func (c *Client) AltersAtRandom() bool { return c.library == sarama }

func libraryOf(software string) library {
	switch {
	case software == "kgo":
		return franzGo
	case software == "librdkafka" || strings.HasPrefix(software, "confluent-kafka"):
		return librdkafka
	case software == "apache-kafka-java":
		return java
	case software == "sarama":
		return sarama
	}
	return otherLibrary
}

// MayBeSentOn reports whether a consumer may be given a preferred replica. Version 11 has the field, but kafkajs, which goes no
// higher, keeps to that replica for five minutes even once it is down. So there, as in Kafka, only a rack asks for one.
func MayBeSentOn(request *kmsg.FetchRequest) bool { return request.Version >= 12 || request.Rack != "" }

// LeavesTheLeader reports whether a client is so recent that its fetches will pass MayBeSentOn.
func (c *Client) LeavesTheLeader(request *kmsg.MetadataRequest) bool {
	switch c.library {
	case sarama:
		return false
	case librdkafka: // Some releases had version 12 of this request, and only version 11 of Fetch.
		return request.Version >= 13
	}
	return request.Version >= 12
}

// MayRepartition reports whether a retry can be for other partitions than its first try, as kafkajs's can.
func (c *Client) MayRepartition(request *kmsg.ProduceRequest) bool {
	return c.library == otherLibrary && !c.library.keepsTimes(request.Version)
}

// RetriesOnlyUnknownTopics reports whether the client may be kafkajs, which sends a transaction's offsets again after no other code.
func (c *Client) RetriesOnlyUnknownTopics(request *kmsg.TxnOffsetCommitRequest) bool {
	return c.library == otherLibrary && request.Version <= 1
}
