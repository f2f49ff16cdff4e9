package broker

import (
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

// This file puts a user's rights into Kafka's "authorized operations", which have a bit for each kmsg.ACLOperation.

func operationsIf(allowed bool, operations ...kmsg.ACLOperation) (bits int32) {
	for _, operation := range operations {
		if allowed {
			bits |= 1 << operation
		}
	}
	return bits
}

func topicOperations(rights *access.Rights, topic string) int32 {
	bits := operationsIf(rights.SeesTopic(topic), kmsg.ACLOperationDescribe, kmsg.ACLOperationDescribeConfigs)
	if topic == wire.WholeLogTopic {
		return bits | operationsIf(rights.Read.CoverEverything(), kmsg.ACLOperationRead)
	}
	return bits | operationsIf(rights.Reads(topic), kmsg.ACLOperationRead) |
		operationsIf(rights.Append.Cover(topic), kmsg.ACLOperationWrite) |
		operationsIf(rights.Admin.Cover(topic),
			kmsg.ACLOperationCreate, kmsg.ACLOperationDelete, kmsg.ACLOperationAlter, kmsg.ACLOperationAlterConfigs)
}

func clusterOperations(rights *access.Rights) int32 {
	return operationsIf(true, kmsg.ACLOperationDescribe, kmsg.ACLOperationDescribeConfigs) |
		operationsIf(len(rights.Append) > 0, kmsg.ACLOperationIdempotentWrite) |
		operationsIf(rights.Admin.CoverEverything(), kmsg.ACLOperationCreate, kmsg.ACLOperationAlter)
}

func groupOperations(rights *access.Rights, group string) int32 {
	return operationsIf(rights.Groups.CoverGroup(group), kmsg.ACLOperationRead, kmsg.ACLOperationDescribe, kmsg.ACLOperationDelete)
}
