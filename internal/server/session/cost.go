package session

import (
	"tideline/internal/core/feed"
	"tideline/internal/core/wire"
)

const (
	// overheadBytes is about what a message costs beyond its payload, so that tiny ones are bounded too.
	overheadBytes = 256
	// itemBytes is about what one element of a list takes once decoded, beyond its text.
	itemBytes = 64
	// produceBytes is about what the Kafka door keeps for each batch that it has submitted. One request can have 32,000.
	produceBytes = 768
	// KafkaBatchBytes is what such a batch costs beyond its own bytes.
	KafkaBatchBytes = overheadBytes + produceBytes
	// namedTopicBytes covers the Kafka door's decoded request and its response. Those count as the user's replies, so a crowd that was
	// admitted for less would fill that share, and the replica would hold back the very answers that free it.
	namedTopicBytes = 1024
	// listingBytes stands for the reply to a request for all topics or groups, whose size is not known beforehand.
	listingBytes = 2 << 20

	// TurnWork is how much the replica takes from its clients before it attends to its peers and its disk again. The unit
	// is one small append, which takes about a microsecond.
	TurnWork = 1024
	// itemsPerWork is how many names the replica looks up in one unit of work.
	itemsPerWork = 2
	// proofBytesPerItem makes checking the shortest proof one unit of work.
	proofBytesPerItem = 16
)

// Cost is the memory that a request holds until it is answered, with that of the reply where it can be much larger.
func Cost(request wire.Message) int {
	bytes := overheadBytes
	switch request := request.(type) {
	case *wire.AppendRequest:
		bytes += wire.EstimateSize(&request.Append)
		bytes += itemBytes * max(len(request.Batches)-1, 0) // The overhead covers the first.
		if request.ToTopic {
			bytes += produceBytes
		}
		for _, condition := range request.Conditions {
			bytes += itemBytes + len(condition.Stream)
		}
	case *wire.GroupRequest:
		bytes += wire.EstimateSize(&request.ChangeGroup)
	case *wire.TxnRequest:
		bytes += request.Size()
	case *wire.CursorRequest:
		bytes += request.Size()
	case *wire.UsersRequest:
		bytes += request.Change.Size()
	case *wire.AuditRequest:
		bytes += request.TextBytes()
	case *wire.ClientRequest:
		bytes += len(request.Client)
	case *wire.TopicRequest:
		bytes += request.TextBytes() + 2*wire.MaxPartitions // Its command has the start of every partition.
	case *wire.MemberRequest:
		bytes += len(request.Add.Addr) + len(request.Add.Peer) + len(request.Add.Kafka) + len(request.Add.HTTP)
	case *wire.Ping:
		bytes += len(request.Proof)
	case *wire.ResumeRequest:
		bytes += itemBytes * len(request.Runs)
	case *wire.TokenLogin:
		bytes += len(request.Token)
	case *wire.Login:
		bytes += len(request.User) + len(request.Password)
	case *wire.ReadRequest, *wire.EndRequest:
		bytes += feed.Footprint(request)
	case *wire.CatalogRequest:
		bytes += 2 * feed.Footprint(request) // The reply repeats the names.
		bytes += namedTopicBytes * len(request.Topics)
		if isListing(request) {
			bytes += listingBytes
		}
	}
	return bytes
}

// workOf is about how long a request keeps the replica's goroutine busy.
func workOf(request wire.Message) int {
	items := 0
	switch request := request.(type) {
	case *wire.AppendRequest:
		items = len(request.Batches) + len(request.Conditions) + request.Rider.Rows()
	case *wire.TxnRequest:
		items = len(request.Streams)
	case *wire.CursorRequest:
		items = request.Rows()
	case *wire.GroupRequest:
		items = len(request.CommittedOffsets)
	case *wire.ReadRequest:
		items = len(request.Streams)
	case *wire.EndRequest:
		items = len(request.Streams)
	case *wire.CatalogRequest:
		if isListing(request) {
			return TurnWork / 4 // The feed builds it over later turns.
		}
		items = wire.MaxMembers + len(request.Topics) + len(request.Cursors) + len(request.Txns)
	case *wire.TopicRequest:
		items = wire.MaxPartitions / 16 // Any change rewrites the start of every partition.
	case *wire.UsersRequest:
		return TurnWork / 4 // Every change goes through all users.
	case *wire.Ping:
		items = len(request.Proof) / proofBytesPerItem
	case *wire.StatusRequest, *wire.ResumeRequest, *wire.IntroduceRequest:
		items = wire.MaxMembers
	}
	return 1 + items/itemsPerWork
}

func isListing(request *wire.CatalogRequest) bool {
	return request.ListTopics || request.ListGroups || request.ListStreams || request.ListCursors || request.ListTxns || request.ListUsers
}

// readsOf is what a read counts toward its user's quota: one for each KiB that it holds, and so one for a few streams.
func readsOf(request *wire.ReadRequest) int {
	if len(request.Streams) > wire.MaxStreamsPerRead {
		return 1 // It is about to be refused for good, and must not be called busy first.
	}
	return (feed.Footprint(request) + 1023) / 1024
}

// replyBytes is about how much memory a reply holds.
func replyBytes(reply wire.Message) int {
	switch reply := reply.(type) {
	case *wire.Catalog:
		return overheadBytes + reply.Size()
	case *wire.Entries:
		return overheadBytes + reply.Size() + reply.Removed.Size()
	case *wire.End:
		return overheadBytes + 8*len(reply.Offsets)
	}
	return overheadBytes
}
