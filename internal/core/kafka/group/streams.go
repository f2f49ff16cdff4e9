package group

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kbin"

	"tideline/internal/core/wire"
)

// Kafka's protocol ties a transaction to a member only by its offsets, and a timer in Kafka Streams may send none. But Streams makes
// a thread's transactional ID of the group's name, its process's ID and its number, and its member tells all three.

const streamsStrategy = "stream"

// rememberedWorkers is how many a group keeps of those that left before its last roster. The save that told of one may have been
// refused, or its transaction may begin only later.
const rememberedWorkers = 256

// workerHistory is the transactional IDs of a group's threads.
type workerHistory struct {
	present []string // In order.
	former  []string // The last to leave comes first.
}

func (h workerHistory) followedBy(present []string) workerHistory {
	known := slices.Concat(h.present, h.former[:min(len(h.former), rememberedWorkers)])
	return workerHistory{present, slices.DeleteFunc(known, func(id string) bool {
		_, isPresent := slices.BinarySearch(present, id)
		return isPresent
	})}
}

// workers lists, in order, the transactional IDs of the members that are threads of Streams.
func (r *roster) workers(group string) (ids []string) {
	for _, m := range r.members {
		_, thread, _ := strings.Cut(m.client, "-StreamThread-")
		thread, isConsumer := strings.CutSuffix(thread, "-consumer")
		process := m.streamsProcess()
		if _, err := strconv.ParseUint(thread, 10, 32); err == nil && process != "" && isConsumer {
			if id := group + "-" + process + "-" + thread; len(id) <= wire.MaxNameBytes {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return ids
}

// streamsProcess reads the UUID in a subscription's user data, or is empty.
func (m *member) streamsProcess() string {
	const idAt, idEnd = 8, 24 // It follows two versions.
	metadata, _ := m.subscription(streamsStrategy)
	reader := kbin.Reader{Src: metadata}
	reader.Int16() // The version.
	topics := reader.ArrayLen()
	if topics > wire.MaxCatalogTopics {
		return ""
	}
	for range topics {
		reader.UnsafeString()
	}
	data := reader.NullableBytes()
	if len(data) < idEnd {
		return ""
	}
	id := data[idAt:idEnd]
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}
