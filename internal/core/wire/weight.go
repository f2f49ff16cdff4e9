package wire

// UserOf is empty without security. It is also empty for the coordinator's writes, which must stay in one order, and for
// changes of members or leader.
func UserOf(request Write) string {
	switch request := request.(type) {
	case *AppendRequest:
		return request.Owner
	case *ClientRequest:
		return request.Owner
	case *TxnRequest:
		return request.Owner
	case *CursorRequest:
		return request.Owner
	case *TopicRequest:
		return request.Owner
	}
	return ""
}

// rowWork is the size of an append that takes as long as a row that is not in the state's cache, which is microseconds.
const rowWork = 1536

// Weight is what a write counts for in queues and windows: its bytes, or those of an append that would take as long.
func Weight(request Write) int {
	const bookkeeping, perCondition = 256, 24
	size := bookkeeping
	switch request := request.(type) {
	case *AppendRequest:
		// The leader expands a relay's appends again to check them, so a client takes its turn by that cost.
		size += max(EstimateSize(&request.Append), request.ExpandedBytes(), batchWork(request))
		for _, condition := range request.Conditions {
			size += perCondition + len(condition.Stream)
		}
		size = max(size, rowWork*(len(request.Conditions)+request.Rider.Rows()))
	case *ClientRequest:
		size += rowWork + len(request.Client) + len(request.Owner)
	case *TopicRequest:
		size += request.TextBytes() + topicWork(request)
	case *CursorRequest:
		size += request.Size() + rowWork*request.Rows()
	case *TxnRequest:
		size += request.Size() + rowWork*(1+len(request.Streams))/2
	case *UsersRequest:
		size += 2 * request.Change.Size() // The leader adds the keys that it leaves out.
	case *AuditRequest:
		size += request.TextBytes()
	case *MemberRequest:
		size += len(request.Add.Addr) + len(request.Add.Peer) + len(request.Add.Kafka) + len(request.Add.HTTP)
	case *GroupRequest:
		size += EstimateSize(&request.ChangeGroup)
	}
	return size
}

// batchWork is the size of an append that takes as long as this one's batches may. However small, each change of stream can
// cost every replica a row.
func batchWork(request *AppendRequest) int {
	const perBatch = 512
	work := 0
	for i := 1; i < len(request.Batches); i++ {
		work += perBatch
		mayScatter := i < len(request.Targets) && request.Targets[i].Addressing == AsTopic
		if mayScatter || request.Batches[i].Stream != request.Batches[i-1].Stream {
			work += rowWork
		}
	}
	return min(work, MaxEncodedAppendBytes)
}

// topicWork is the size of an append that takes as long as a change to a topic may. However short its request, that
// rewrites the start of every partition, on every replica. Creation counts less, so that one client can ask for thousands.
func topicWork(request *TopicRequest) int {
	if request.Action == CreateTopic {
		return 4 * MaxPartitions
	}
	return 32 * MaxPartitions
}
