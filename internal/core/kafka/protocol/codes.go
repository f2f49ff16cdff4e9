package protocol

import "tideline/internal/core/wire"

// Code is one of Kafka's error codes. Clients act on these, so a wrong one loses or repeats records.
type Code = int16

// The codes that the door sends, by Kafka's names.
const (
	UnknownServerError                 Code = -1
	None                               Code = 0
	OffsetOutOfRange                   Code = 1
	CorruptMessage                     Code = 2
	UnknownTopicOrPartition            Code = 3
	LeaderNotAvailable                 Code = 5
	NotLeaderOrFollower                Code = 6
	RequestTimedOut                    Code = 7
	MessageTooLarge                    Code = 10
	OffsetMetadataTooLarge             Code = 12
	CoordinatorLoadInProgress          Code = 14
	CoordinatorNotAvailable            Code = 15
	NotCoordinator                     Code = 16
	InvalidTopic                       Code = 17
	NotEnoughReplicas                  Code = 19
	InvalidRequiredAcks                Code = 21
	IllegalGeneration                  Code = 22
	InconsistentGroupProtocol          Code = 23
	InvalidGroupID                     Code = 24
	UnknownMemberID                    Code = 25
	InvalidSessionTimeout              Code = 26
	RebalanceInProgress                Code = 27
	InvalidCommitOffsetSize            Code = 28
	TopicAuthorizationFailed           Code = 29
	GroupAuthorizationFailed           Code = 30
	ClusterAuthorizationFailed         Code = 31
	InvalidTimestamp                   Code = 32
	UnsupportedSASLMechanism           Code = 33
	IllegalSASLState                   Code = 34
	UnsupportedVersion                 Code = 35
	TopicAlreadyExists                 Code = 36
	InvalidPartitions                  Code = 37
	InvalidReplicationFactor           Code = 38
	InvalidReplicaAssignment           Code = 39
	InvalidConfig                      Code = 40
	NotController                      Code = 41
	InvalidRequest                     Code = 42
	PolicyViolation                    Code = 44
	OutOfOrderSequenceNumber           Code = 45
	DuplicateSequenceNumber            Code = 46
	InvalidProducerEpoch               Code = 47
	TransactionalIDAuthorizationFailed Code = 53
	SecurityDisabled                   Code = 54
	KafkaStorageError                  Code = 56
	SASLAuthenticationFailed           Code = 58
	UnknownProducerID                  Code = 59
	NonEmptyGroup                      Code = 68
	GroupIDNotFound                    Code = 69
	FetchSessionIDNotFound             Code = 70
	FencedLeaderEpoch                  Code = 74
	MemberIDRequired                   Code = 79
	GroupMaxSizeReached                Code = 81
	FencedInstanceID                   Code = 82
	ElectionNotNeeded                  Code = 84
	GroupSubscribedToTopic             Code = 86
	InvalidRecord                      Code = 87
	ResourceNotFound                   Code = 91
	UnacceptableCredential             Code = 93
	UnknownTopicID                     Code = 100
	InconsistentClusterID              Code = 104
	UnsupportedEndpointType            Code = 115
)

// ProduceCode answers a batch. Three things must hold:
//
//   - Only a batch that is in the log gets None. No batch gets DuplicateSequenceNumber, which clients show as success.
//   - One that may be gets RequestTimedOut. Kafka often says NotLeaderOrFollower, which clients read as "not written".
//     If no retry can tell, it gets UnknownServerError, which every client reports and none retries.
//   - OutOfOrderSequenceNumber and UnknownProducerID make clients renumber the batch and send it again, so they are
//     never said of one that the log is known to hold.
func ProduceCode(result *wire.Result, batch wire.Batch) Code {
	switch result.Code {
	case wire.OK, wire.Duplicate:
		return None
	case wire.Unchecked:
		return UnknownServerError
	case wire.NotLeader, wire.Unavailable:
		return NotLeaderOrFollower
	case wire.Busy, wire.DiskFull:
		return NotEnoughReplicas
	case wire.SequenceGap:
		return OutOfOrderSequenceNumber
	case wire.ClientRetired:
		return UnknownProducerID
	case wire.StaleEpoch:
		return InvalidProducerEpoch
	case wire.NotIssued:
		return InvalidProducerIDMapping
	case wire.NoTxn:
		return InvalidTxnState
	case wire.NoTopic:
		return UnknownTopicOrPartition
	case wire.Denied:
		return TopicAuthorizationFailed
	case wire.SequenceConflict:
		return InvalidRecord // No client retries this, and it fails only that batch.
	case wire.OverQuota, wire.StreamEnded:
		return PolicyViolation
	case wire.TooLarge:
		return MessageTooLarge
	case wire.Invalid:
		if batch.Damaged() {
			return CorruptMessage // The one flaw that a retry may mend.
		}
		if result.Offset == wire.Misdated {
			return InvalidTimestamp
		}
		return InvalidRecord
	}
	return RequestTimedOut
}

// ReadCode answers a fetch or a search for an offset that failed. OffsetOutOfRange makes a consumer jump, by default to
// the end, so it is kept for what a majority has confirmed. Anything else sends the consumer back to the leader.
func ReadCode(code wire.Code) Code {
	switch code {
	case wire.BeyondEnd, wire.Gone:
		return OffsetOutOfRange
	case wire.Denied:
		return TopicAuthorizationFailed
	}
	return NotLeaderOrFollower
}

// TopicCode answers a request to change a topic. Only an outcome that is unknown gets RequestTimedOut.
func TopicCode(code wire.Code) Code {
	switch code {
	case wire.OK:
		return None
	case wire.NoTopic:
		return UnknownTopicOrPartition
	case wire.Denied:
		return TopicAuthorizationFailed
	case wire.OverQuota:
		return PolicyViolation
	case wire.TopicExists:
		return TopicAlreadyExists
	case wire.Invalid:
		return InvalidPartitions
	case wire.BeyondEnd:
		return OffsetOutOfRange
	case wire.BadSetting, wire.TooLarge:
		return InvalidConfig
	case wire.DiskFull:
		return KafkaStorageError
	case wire.NotLeader, wire.Busy, wire.Unavailable, wire.Overtaken:
		return NotController
	}
	return RequestTimedOut
}

// GroupCode answers a request that changes a group. Clients repeat these freely, and that does no harm.
func GroupCode(code wire.Code) Code {
	switch code {
	case wire.OK:
		return None
	case wire.NotLeader, wire.Unknown:
		return NotCoordinator
	case wire.OverQuota:
		return PolicyViolation
	case wire.TooLarge:
		return InvalidCommitOffsetSize
	case wire.StaleEpoch, wire.NotIssued, wire.NoTxn:
		return TxnCode(code, false)
	}
	return CoordinatorNotAvailable
}
