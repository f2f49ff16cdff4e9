package broker

import (
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// Half of a topic's ID is a hash of its name, and the state has no index of those: any of a hundred million streams can be a topic.
// So a name is found by a search of the listing, and a door remembers what its searches have passed. Where a search is too long for
// that, the door goes back to offering the versions of Fetch that give names. See journal/decisions/kafka/fetch-by-topic-id.md.

// MostSearchedTopics is the length of such a search, and as many as TopicNames should hold.
const MostSearchedTopics = 1 << 18

// TopicNames is shared by a door's conversations. It is only a hint: the catalog says whether a topic exists, and who may see it.
type TopicNames interface {
	Find(hash [8]byte) (name string)
	Note(hash [8]byte, name string)
	// AreTooMany reports whether NoteTooMany has been called.
	AreTooMany() bool
	NoteTooMany()
}

var wholeLogID = protocol.TopicID(wire.WholeLogTopic, 0)

var errTooManyTopics = fmt.Errorf("%w: the log has too many topics to find one by its ID, so ask for the versions again", ErrUnavailable)

// Versions is protocol.Versions at a door with these names, which may be nil.
func Versions(request *kmsg.ApiVersionsRequest, names TopicNames) kmsg.Response {
	response := protocol.Versions(request)
	if names != nil && names.AreTooMany() {
		protocol.AskForNames(response)
	}
	return response
}

// fillInNames reports whether all of a request's topics now have theirs.
func (f *fetcher) fillInNames(request *kmsg.FetchRequest) (hasAll bool) {
	hasAll = true
	for i := 0; request.Version >= protocol.FirstFetchByID && i < len(request.Topics); i++ {
		topic := &request.Topics[i]
		if name := f.namesByID[topic.TopicID]; name != "" {
			topic.Topic = name
		} else {
			hasAll = false
		}
	}
	return hasAll
}

// noteIDs follows a new catalog. An ID that is of an earlier topic of the same name is left out.
func (f *fetcher) noteIDs(request *kmsg.FetchRequest) {
	if f.namesByID = nil; request.Version < protocol.FirstFetchByID {
		return
	}
	f.namesByID = make(map[[16]byte]string, len(request.Topics))
	for _, topic := range request.Topics {
		view := f.topics[topic.Topic]
		if topic.Topic != "" && (view.Denied || view.Partitions > 0 && protocol.TopicID(view.Name, view.Birth) == topic.TopicID) {
			f.namesByID[topic.TopicID] = topic.Topic
		}
	}
}

// mayBeOfLaterTopic reports whether a topic can have been deleted and made again while a fetch by ID waited. Its read follows the
// stream, and the records that have come would then go out under the old ID. One that has not waited was checked as it began.
func (f *fetcher) mayBeOfLaterTopic(p *poll) bool {
	return p.request.Version >= protocol.FirstFetchByID && f.now > p.began && (f.startsMayHaveRisen() || f.holdsFirstRecords())
}

// holdsFirstRecords reports whether some have come for a partition that had never had any, if topics are named by ID. The deletion
// of such a topic is no removal.
func (f *fetcher) holdsFirstRecords() bool {
	return f.namesByID != nil && slices.ContainsFunc(f.cursors, func(r *cursor) bool {
		if r.next != 0 || r.waitingBytes == 0 {
			return false
		}
		view := f.topics[r.topic]
		return view != nil && view.Has(r.number) && view.Ends[r.number] == 0
	})
}

// findNames gives each of a request's topics the name that its ID was made from, or leaves it with none.
func (f *fetcher) findNames(x *exchange, request *kmsg.FetchRequest, then func()) {
	shared, unnamed := f.config.TopicNames, make(map[[8]byte][]*string)
	for i := range request.Topics {
		topic := &request.Topics[i]
		hash := protocol.NameInID(topic.TopicID)
		if topic.TopicID == wholeLogID {
			topic.Topic = wire.WholeLogTopic
		} else if topic.Topic == "" && shared != nil {
			if name := shared.Find(hash); !f.hidden(name) { // Or the refusal would tell that another user's topic exists.
				topic.Topic = name
			}
		}
		if topic.Topic == "" {
			unnamed[hash] = append(unnamed[hash], &topic.Topic)
		}
	}
	if len(unnamed) == 0 {
		then()
		return
	}
	// A client that gives IDs although it was asked for names gets the whole search.
	searched, mayGiveUp := 0, shared != nil && !shared.AreTooMany()
	f.eachTopic(x, "", then, func(view *wire.TopicView) (more bool) {
		hash := protocol.NameInID(protocol.TopicID(view.Name, 0))
		if shared != nil && (searched < MostSearchedTopics || unnamed[hash] != nil) {
			shared.Note(hash, view.Name)
		}
		for _, name := range unnamed[hash] {
			*name = view.Name
		}
		delete(unnamed, hash)
		if searched++; searched == MostSearchedTopics && mayGiveUp && len(unnamed) > 0 {
			shared.NoteTooMany()
			f.hangUp(errTooManyTopics)
			return false
		}
		return len(unnamed) > 0
	})
}
