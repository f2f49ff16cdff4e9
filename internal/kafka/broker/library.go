package broker

import "strings"

// library is the client's, where its habits matter. It names itself in ApiVersions.
type library int

const (
	otherLibrary library = iota
	franzGo
	librdkafka
	sarama
)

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
	case software == "sarama":
		return sarama
	}
	return otherLibrary
}
