package broker

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// txnStates are Kafka's. A transaction here is aborted in one step, so it is never seen in the last three.
var txnStates = []string{"Empty", "Ongoing", "CompleteCommit", "CompleteAbort", "PrepareCommit", "PrepareAbort", "PrepareEpochFence", "Dead"}

func stateOf(view *wire.TxnView) string {
	switch {
	case view.Publishing:
		return "PrepareCommit"
	case view.IsOpen():
		return "Ongoing"
	case view.Outcome == wire.NoOutcome || view.EndedBy != view.Producer && view.EndedBy != view.Previous:
		return "Empty"
	case view.Outcome == wire.TxnCommitted:
		return "CompleteCommit"
	}
	return "CompleteAbort"
}

// eachTxn visits the user's transactional IDs, a page at a time.
func (c *txnDesk) eachTxn(x *exchange, from uint64, visit func(*wire.Catalog, *wire.TxnView)) {
	c.consult(x, &wire.CatalogRequest{Linearizable: from == 0, ListTxns: true, From: from}, func(page *wire.Catalog) {
		for i := range page.Txns {
			visit(page, &page.Txns[i])
		}
		if page.Next != 0 {
			c.eachTxn(x, page.Next, visit)
		}
	})
}

// listTxns gives none unless this node leads, since clients ask every broker and add up the answers.
func (c *txnDesk) listTxns(x *exchange, request *kmsg.ListTransactionsRequest) {
	response := x.response.(*kmsg.ListTransactionsResponse)
	var states []string
	for _, state := range request.StateFilters {
		if !slices.Contains(txnStates, state) {
			response.UnknownStateFilters = append(response.UnknownStateFilters, state)
		} else if !slices.Contains(states, state) {
			states = append(states, state)
		}
	}
	slices.Sort(request.ProducerIDFilters)
	pattern, err := compilePattern(protocol.Text(request.TransactionalIDPattern))
	if err != nil {
		response.ErrorCode = protocol.InvalidRegularExpression
		return
	}
	matches := func(view *wire.TxnView) bool {
		byAge := request.Version >= 1 && request.DurationFilterMillis >= 0
		isOldEnough := !byAge || view.IsOpen() && c.config.UnixMillis()-view.BegunAt > request.DurationFilterMillis
		return isOldEnough && (pattern == nil || pattern.MatchString(view.Name))
	}
	c.consult(x, current(nil), func(catalog *wire.Catalog) {
		if catalog.Leader != c.config.Node {
			return
		}
		c.eachTxn(x, 0, func(_ *wire.Catalog, view *wire.TxnView) {
			_, hasID := slices.BinarySearch(request.ProducerIDFilters, int64(view.Producer.ID))
			if (hasID || len(request.ProducerIDFilters) == 0) && (len(request.StateFilters) == 0 || slices.Contains(states, stateOf(view))) && matches(view) {
				response.TransactionStates = append(response.TransactionStates, kmsg.ListTransactionsResponseTransactionState{
					TransactionalID: view.Name, ProducerID: int64(view.Producer.ID), TransactionState: stateOf(view),
				})
			}
		})
	})
}

func (c *txnDesk) describeTxns(x *exchange, request *kmsg.DescribeTransactionsRequest) {
	response := x.response.(*kmsg.DescribeTransactionsResponse)
	names := slices.Compact(slices.Sorted(slices.Values(request.TransactionalIDs)))
	c.consult(x, &wire.CatalogRequest{Linearizable: true, Txns: names}, func(catalog *wire.Catalog) {
		response.TransactionStates = mapped(catalog.Txns, describeTxn)
	})
}

func describeTxn(view wire.TxnView) kmsg.DescribeTransactionsResponseTransactionState {
	if view.Producer.ID == 0 {
		return kmsg.DescribeTransactionsResponseTransactionState{TransactionalID: view.Name, ErrorCode: protocol.TransactionalIDNotFound}
	}
	described := kmsg.DescribeTransactionsResponseTransactionState{
		TransactionalID: view.Name, State: stateOf(&view), TimeoutMillis: int32(view.Timeout.Milliseconds()), StartTimestamp: -1,
		ProducerID: int64(view.Producer.ID), ProducerEpoch: int16(view.Producer.Epoch),
	}
	if view.IsOpen() {
		described.StartTimestamp = view.BegunAt
	}
	for _, stream := range view.Streams { // In order, so a topic's are together.
		topic, partition, _ := wire.StreamPartition(stream)
		if last := len(described.Topics) - 1; last < 0 || described.Topics[last].Topic != topic {
			described.Topics = append(described.Topics, kmsg.DescribeTransactionsResponseTransactionStateTopic{Topic: topic})
		}
		partitions := &described.Topics[len(described.Topics)-1].Partitions
		*partitions = append(*partitions, int32(partition))
	}
	return described
}

// describeProducers shows the user's producers that have a partition in an open transaction, which is what tools look for.
// Such a transaction will begin no earlier than the partition's end.
func (c *txnDesk) describeProducers(x *exchange, request *kmsg.DescribeProducersRequest) {
	response := x.response.(*kmsg.DescribeProducersResponse)
	names := mapped(request.Topics, func(topic kmsg.DescribeProducersRequestTopic) string { return topic.Topic })
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		asked, ends := map[string]*kmsg.DescribeProducersResponseTopicPartition{}, map[string]int64{}
		for i, topic := range request.Topics {
			parts := make([]kmsg.DescribeProducersResponseTopicPartition, len(topic.Partitions))
			response.Topics = append(response.Topics, kmsg.DescribeProducersResponseTopic{Topic: topic.Topic, Partitions: parts})
			for j, partition := range topic.Partitions {
				if parts[j].Partition = partition; catalog.Topics[i].Has(int(partition)) {
					stream := wire.PartitionStream(topic.Topic, int(partition))
					asked[stream], ends[stream] = &parts[j], int64(catalog.Topics[i].Ends[partition])
				} else {
					parts[j].ErrorCode = absent(&catalog.Topics[i])
				}
			}
		}
		c.eachTxn(x, 0, func(page *wire.Catalog, view *wire.TxnView) {
			for _, stream := range view.Streams {
				if part := asked[stream]; part != nil {
					part.ActiveProducers = append(part.ActiveProducers, kmsg.DescribeProducersResponseTopicPartitionActiveProducer{
						ProducerID: int64(view.Producer.ID), ProducerEpoch: int32(view.Producer.Epoch), LastSequence: -1,
						LastTimestamp: view.BegunAt, CoordinatorEpoch: int32(page.Term.Epoch()), CurrentTxnStartOffset: ends[stream],
					})
				}
			}
		})
	})
}
