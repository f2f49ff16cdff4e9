package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// Addressing says what a name in a read or an append stands for. The name alone cannot, since "orders" is both a topic
// and the stream that is its partition 0.
type Addressing uint8

const (
	// AsStream is that one stream, whatever topic it belongs to.
	AsStream Addressing = iota
	// AsBareName is a stream that a user has named, and may take for the whole topic. If that topic has several
	// partitions, a read is refused, and so is an append with a key.
	AsBareName
	// AsPartition is a name from PartitionStream. The topic must have that partition.
	AsPartition
	// AsTopic is all of a topic's partitions to a read, and to an append the one that the leader chooses.
	AsTopic

	misaddressed
)

// Address is a name and what it stands for.
type Address struct {
	Name string
	Addressing
}

// AddressOf takes either a stream, or a topic and perhaps a partition. Anything else gives an address that fails Check.
func AddressOf(stream, topic string, partition *int) Address {
	switch {
	case topic == "" && partition == nil:
		return Address{stream, AsBareName}
	case topic == "" || stream != "":
		return Address{stream, misaddressed}
	case partition == nil || !IsTopicName(topic):
		return Address{topic, AsTopic}
	}
	return Address{PartitionStream(topic, *partition), AsPartition}
}

// Check says what is wrong with the address, if anything.
func (a Address) Check() error {
	switch a.Addressing {
	case AsStream, AsBareName:
		if err := CheckName(a.Name); err != nil {
			return fmt.Errorf("stream: %w", err)
		}
	case AsPartition:
		if _, _, ok := StreamPartition(a.Name); !ok {
			return fmt.Errorf("partitions are numbered from 0, unlike %.300q", a.Name)
		}
	case AsTopic:
		if !IsTopicName(a.Name) {
			return fmt.Errorf("%.300q cannot be a topic: a name has up to %d letters, digits, '.', '_' and '-', and is not %q",
				a.Name, maxTopicBytes, WholeLogTopic)
		}
	default:
		return errors.New("name either a stream, or a topic and perhaps one of its partitions")
	}
	return nil
}

// SharesBatch reports whether two records for this address may be in one batch. The leader sends a whole batch to one
// partition, so that it never has to encode records again.
func (a Address) SharesBatch(key, otherKey []byte) bool {
	return a.Addressing != AsTopic || (key == nil) == (otherKey == nil) && bytes.Equal(key, otherKey)
}

// Target is what the leader needs to find a batch's stream without reading its records.
type Target struct {
	Addressing
	// AppendRequest.Check sets the rest, whatever the sender put there.
	Keyed   bool   // Some record has a key.
	KeyHash uint32 // With AsTopic, of the key that all records have.
}

func (t *Target) Fields(c *Codec) {
	Uint(c, &t.Addressing)
	c.Bool(&t.Keyed)
	Uint(c, &t.KeyHash)
}

// addKey takes the key of each record in turn, and reports whether they can all go to one partition.
func (t *Target) addKey(key []byte, isFirst bool) bool {
	own := Target{Addressing: t.Addressing, Keyed: key != nil}
	if own.Keyed && t.Addressing == AsTopic {
		own.KeyHash = KeyHash(key)
	}
	agrees := isFirst || t.Addressing != AsTopic || own == *t
	if isFirst || own.Keyed {
		*t = own
	}
	return agrees
}

// AddBatch adds a batch, all of whose records pass SharesBatch.
func (r *AppendRequest) AddBatch(to Address, batch Batch) {
	r.Batches = append(r.Batches, StreamBatch{Stream: to.Name, Batch: batch})
	r.Targets = append(r.Targets, Target{Addressing: to.Addressing})
}

func (r *AppendRequest) checkAddresses() error {
	if len(r.Targets) != 0 && (len(r.Targets) != len(r.Batches) || r.ToTopic) {
		return errors.New("an append has a target for each batch, or none")
	}
	for i, part := range r.Batches {
		address := Address{Name: part.Stream}
		if len(r.Targets) > 0 {
			address.Addressing = r.Targets[i].Addressing
		}
		if err := address.Check(); err != nil {
			return err
		}
	}
	return r.checkConditionsOnTopics()
}

// checkConditionsOnTopics refuses a condition on the name of a topic whose partition the leader is to choose. It would watch
// only partition 0, and so stay true however often the append was saved in another.
func (r *AppendRequest) checkConditionsOnTopics() error {
	isTopic := func(target Target) bool { return target.Addressing == AsTopic }
	if len(r.Conditions) == 0 || !slices.ContainsFunc(r.Targets, isTopic) {
		return nil
	}
	required := make(map[string]bool, len(r.Conditions))
	for _, condition := range r.Conditions {
		required[condition.Stream] = true
	}
	for i, target := range r.Targets {
		if topic := r.Batches[i].Stream; isTopic(target) && required[topic] {
			return fmt.Errorf("each partition has its own offsets, so with a condition on %q the entries for that topic need a partition", topic)
		}
	}
	return nil
}

// Include adds to what is read.
func (r *ReadRequest) Include(address Address) {
	r.Streams = append(r.Streams, address.Name)
	r.Addressing = append(r.Addressing, address.Addressing)
}

// Select includes what a user has asked for: streams and whole topics, or only some partitions of each topic.
func (r *ReadRequest) Select(streams, topics []string, partitions []int) {
	for _, stream := range streams {
		r.Include(AddressOf(stream, "", nil))
	}
	if len(topics) == 0 && len(partitions) > 0 {
		r.Include(Address{Addressing: misaddressed})
	}
	for _, topic := range topics {
		if len(partitions) == 0 {
			r.Include(Address{topic, AsTopic})
		}
		// One name too many is enough to have the read refused, and the product of two long lists would be huge.
		for i := 0; i < len(partitions) && len(r.Streams) <= MaxStreamsPerRead; i++ {
			r.Include(AddressOf("", topic, &partitions[i]))
		}
	}
}

// CheckAddresses says what is wrong with the request's Addressing or Filter, if anything.
func (r *ReadRequest) CheckAddresses() error {
	if len(r.Addressing) != 0 && len(r.Addressing) != len(r.Streams) {
		return errors.New("a read has an addressing for each name, or none")
	}
	for i, addressing := range r.Addressing {
		if err := (Address{r.Streams[i], addressing}).Check(); err != nil {
			return err
		}
	}
	return r.checkFilter()
}

// KeyHash, modulo the number of partitions, is where Kafka's Java client sends a key. It is 32-bit MurmurHash2 with
// Kafka's seed, less its top bit.
func KeyHash(key []byte) uint32 {
	const seed, multiplier = 0x9747b28c, 0x5bd1e995
	hash := seed ^ uint32(len(key))
	for ; len(key) >= 4; key = key[4:] {
		word := binary.LittleEndian.Uint32(key) * multiplier
		hash = hash*multiplier ^ (word^word>>24)*multiplier
	}
	if len(key) > 0 {
		var tail [4]byte
		copy(tail[:], key)
		hash = (hash ^ binary.LittleEndian.Uint32(tail[:])) * multiplier
	}
	hash = (hash ^ hash>>13) * multiplier
	return (hash ^ hash>>15) &^ (1 << 31)
}
