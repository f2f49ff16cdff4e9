package protocol

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/wire"
)

// The codes that only transactions have.
const (
	InvalidTxnState           Code = 48
	InvalidProducerIDMapping  Code = 49
	InvalidTransactionTimeout Code = 50
	ConcurrentTransactions    Code = 51
	OperationNotAttempted     Code = 55
	UnstableOffsetCommit      Code = 88
	ProducerFenced            Code = 90
	TransactionalIDNotFound   Code = 105
)

// advertiseFeatures lets the clients that can take a new epoch for each transaction, and add no partitions (KIP-890).
func advertiseFeatures(response *kmsg.ApiVersionsResponse) {
	const name, level = "transaction.version", 2
	response.SupportedFeatures = []kmsg.ApiVersionsResponseSupportedFeature{{Name: name, MaxVersion: level}}
	response.FinalizedFeatures = []kmsg.ApiVersionsResponseFinalizedFeature{{Name: name, MinVersionLevel: level, MaxVersionLevel: level}}
	response.FinalizedFeaturesEpoch = 1
}

// TxnProducer is zero for Kafka's -1.
func TxnProducer(id int64, epoch int16) wire.TxnProducer {
	if id < 0 {
		return wire.TxnProducer{}
	}
	return wire.TxnProducer{ID: uint64(id), Epoch: uint16(epoch)}
}

// TxnCode answers a step of a transaction. Clients repeat a request after NotCoordinator, CoordinatorNotAvailable and
// ConcurrentTransactions, so whatever is unknown or may pass gets one of those. Only newer versions know ProducerFenced.
func TxnCode(code wire.Code, knowsFenced bool) Code {
	switch code {
	case wire.StaleEpoch:
		if knowsFenced {
			return ProducerFenced
		}
		return InvalidProducerEpoch
	case wire.NotIssued:
		return InvalidProducerIDMapping
	case wire.NoTxn:
		return InvalidTxnState
	case wire.Unchecked: // No retry can tell.
		return UnknownServerError
	case wire.Busy:
		return ConcurrentTransactions
	case wire.NoTopic:
		return UnknownTopicOrPartition
	case wire.Denied:
		return TransactionalIDAuthorizationFailed
	case wire.Invalid:
		return InvalidRequest
	case wire.TooLarge:
		return PolicyViolation
	}
	return GroupCode(code)
}

func countTxnItems(request kmsg.Request) int {
	switch r := request.(type) {
	case *kmsg.AddPartitionsToTxnRequest:
		return sumOf(r.Topics, func(t *kmsg.AddPartitionsToTxnRequestTopic) int { return len(t.Partitions) })
	case *kmsg.TxnOffsetCommitRequest:
		return sumOf(r.Topics, func(t *kmsg.TxnOffsetCommitRequestTopic) int { return len(t.Partitions) })
	case *kmsg.DescribeProducersRequest:
		return sumOf(r.Topics, func(t *kmsg.DescribeProducersRequestTopic) int { return len(t.Partitions) })
	case *kmsg.DescribeTransactionsRequest:
		return len(r.TransactionalIDs)
	case *kmsg.ListTransactionsRequest:
		return len(r.StateFilters) + len(r.ProducerIDFilters)
	}
	return 0
}
