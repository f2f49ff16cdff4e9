package broker

import "strings"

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

func (c *Conversation) recognize(software string) {
	c.library = libraryOf(software)
	c.steering.asksAtRandom = c.library == sarama
}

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
