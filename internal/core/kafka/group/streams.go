package group

import (
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kbin"

	"tideline/internal/core/wire"
)

// Kafka's protocol ties a transaction to a member only by its offsets, and a timer in Kafka Streams may send none. But Streams makes
// a thread's transactional ID of the group's name, its process's ID and its number, and its member tells all three.

const streamsStrategy = "stream"

// workers is nil unless every member is a thread of Streams.
func (r *roster) workers(group string) (ids []string) {
	for _, m := range r.members {
		_, thread, _ := strings.Cut(m.client, "-StreamThread-")
		thread, isConsumer := strings.CutSuffix(thread, "-consumer")
		process := m.streamsProcess()
		if process == "" || !isConsumer || strings.Trim(thread, "0123456789") != "" {
			return nil
		}
		ids = append(ids, group+"-"+process+"-"+thread)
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
