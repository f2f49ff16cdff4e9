package kafka

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
	"tideline/internal/sim/timeline"
	"tideline/internal/sim/traffic"
)

// judge holds what the clients were told up against the ledger. No client acts on what it knows.
type judge struct {
	*traffic.Traffic

	log     [partitions][]wire.Delivery
	scanned int // How many of the ledger's frames have been sorted into log.

	batches       []*batch
	acknowledged  int
	savedEnds     [partitions]int64 // As far as acknowledgements show.
	committedEnds [partitions]int64
	delivered     [partitions]int64

	generation int32              // The latest in which any member has been given its partitions.
	owners     [partitions]string // In that generation.
	commits    []*commit
}

// commit is one try at committing an offset. Its note is its number.
type commit struct {
	partition        int
	offset           int64
	generation       int32
	note             string
	deposed, refused bool // Deposed: a later generation had its partitions before this was sent.
	sentAt, savedAt  time.Duration
}

func (j *judge) partition(number int) []wire.Delivery {
	j.Ledger.BatchesAfter(j.scanned, func(delivery wire.Delivery) {
		if _, its, _ := wire.StreamPartition(delivery.Stream); Writes(delivery.Stream) {
			delivery.Batch = slices.Clone(delivery.Batch)
			j.log[its] = append(j.log[its], delivery)
		}
	})
	j.scanned = j.Ledger.Frames()
	return j.log[number]
}

func endOf(delivery wire.Delivery) int64 {
	return int64(delivery.Batch.Offset()) + int64(delivery.Batch.Count())
}

func (j *judge) end(partition int) int64 {
	if log := j.partition(partition); len(log) > 0 {
		return endOf(log[len(log)-1])
	}
	return 0
}

// oldest is the first offset that the retention rule has left.
func (j *judge) oldest(partition int) int64 {
	for _, delivery := range j.partition(partition) {
		if delivery.Index >= j.Ledger.Oldest() {
			return int64(delivery.Batch.Offset())
		}
	}
	return j.end(partition)
}

func (j *judge) expiries(p *producer, partition int) int {
	return j.Ledger.Expiries(wire.ForgetProducer{ID: uint64(p.id), Stream: wire.PartitionStream(topic, partition)})
}

func (j *judge) acknowledge(b *batch) {
	b.saved, j.acknowledged = true, j.acknowledged+1
	if b.offset >= 0 {
		j.savedEnds[b.partition] = max(j.savedEnds[b.partition], b.offset+int64(len(b.records)))
	}
}

// savedAfter is how many of a producer's batches follow the one in the log, in its partition.
func (j *judge) savedAfter(b *batch) (count int) {
	for _, delivery := range slices.Backward(j.partition(b.partition)) {
		if keyOf(delivery) == b.String() {
			return count
		}
		if mark, marked := delivery.Batch.Producer(); marked && int64(mark.ID) == b.sender.id {
			count++
		}
	}
	return 0
}

func keyOf(delivery wire.Delivery) (key string) {
	delivery.Batch.Records(func(record wire.Record) { key = string(record.Key) })
	return key
}

// Audit checks every batch against the log. None may be there twice or out of turn, whatever the log has forgotten.
func (j *judge) Audit() {
	j.auditGenerations()
	places := make(map[string][]int64)
	for number := range partitions {
		for _, delivery := range j.partition(number) {
			key := keyOf(delivery)
			places[key] = append(places[key], int64(delivery.Batch.Offset()))
		}
	}
	latest := make(map[*queue]int64)
	for _, b := range j.batches {
		at, q := places[b.String()], &b.sender.queues[b.partition]
		switch {
		case b.saved && (len(at) == 0 || b.offset >= 0 && !slices.Contains(at, b.offset)):
			j.wrong("%v was acknowledged at offset %d, and is at %v", b, b.offset, at)
		case b.refused && len(at) > 0:
			j.wrong("%v was refused, and is at %v", b, at)
		case len(at) == 0:
		case len(at) > 1:
			j.wrong("%v is at %v", b, at)
		case b.sender.idempotent && at[0] < latest[q]:
			j.wrong("%v is at %d, before an earlier batch at %d", b, at[0], latest[q])
		default:
			latest[q] = at[0]
		}
	}
}

// fetched checks that a fetch brought the log's own batches, from the one that holds a position, and returns the next.
func (j *judge) fetched(partition int, position int64, data []byte) int64 {
	log := j.partition(partition)
	at, _ := slices.BinarySearchFunc(log, position+1, func(d wire.Delivery, end int64) int { return int(endOf(d) - end) })
	for ; len(data) > 0; at++ {
		if at == len(log) || !bytes.HasPrefix(data, log[at].Batch) {
			j.wrong("a fetch of partition %d did not bring the batch that holds offset %d", partition, position)
			break
		}
		data, position = data[len(log[at].Batch):], endOf(log[at])
	}
	return position
}

// withinLimits checks that only a first batch, which comes alone, exceeds what a fetch asked for. It returns the size.
func (j *judge) withinLimits(request *kmsg.FetchRequest, response *kmsg.FetchResponse) (total int) {
	const lengthAt, lengthEnd = 8, 12 // In a batch's header.
	for i, part := range response.Topics[0].Partitions {
		data := part.RecordBatches
		room := min(int(request.MaxBytes)-total, int(request.Topics[0].Partitions[i].PartitionMaxBytes))
		alone := total == 0 && len(data) >= lengthEnd && len(data) == lengthEnd+int(binary.BigEndian.Uint32(data[lengthAt:]))
		if len(data) > max(room, 0) && !alone {
			j.wrong("a fetch had room for %d bytes of partition %d, and brought %d", room, part.Partition, len(data))
		}
		total += len(data)
	}
	return total
}

func (j *judge) assigned(c *consumer) {
	if c.generation > j.generation {
		j.generation, j.owners = c.generation, [partitions]string{}
	}
	for _, partition := range c.owned {
		if owner := &j.owners[partition]; c.generation == j.generation && *owner == "" {
			*owner = c.name
		} else if c.generation == j.generation && *owner != c.name {
			j.wrong("in generation %d both %s and %s own partition %d", c.generation, *owner, c.name, partition)
		}
	}
}

func (j *judge) committing(c *consumer, partition int) *commit {
	j.commits = append(j.commits, &commit{
		partition: partition, offset: c.positions[partition], note: strconv.Itoa(len(j.commits)),
		generation: c.generation, deposed: c.generation < j.generation, sentAt: j.Timeline.Now(), savedAt: timeline.Never,
	})
	return j.commits[len(j.commits)-1]
}

func (j *judge) committed(sent *commit, code protocol.Code) {
	switch {
	case code == protocol.None && sent.deposed:
		j.wrong("commit %s was accepted from a generation that had ended", sent.note)
	case code == protocol.None:
		sent.savedAt = j.Timeline.Now()
		j.committedEnds[sent.partition] = max(j.committedEnds[sent.partition], sent.offset)
	default:
		sent.refused = code != protocol.NotCoordinator
	}
}

// fetchedCommit checks that a group was given the commit with this note, or none, only if no later one was saved
// before it asked.
func (j *judge) fetchedCommit(partition int, note string, offset int64, asked time.Duration) {
	given := &commit{partition: partition, offset: -1, savedAt: -1}
	if number, err := strconv.Atoi(note); err == nil {
		given = j.commits[number]
	}
	if given.refused || given.deposed || given.partition != partition || given.offset != offset {
		j.wrong("the group was given offset %d of partition %d, from commit %+v", offset, partition, given)
	}
	for _, other := range j.commits {
		if other.partition == partition && other.sentAt > given.savedAt && other.savedAt < asked {
			j.wrong("the group was given commit %+v, though %+v was saved since", given, other)
		}
	}
}
