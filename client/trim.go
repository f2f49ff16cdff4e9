package client

import (
	"context"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Configure changes some of a topic's settings, such as retention.ms, all together or not at all. An empty value restores the
// default. A stream whose name Kafka allows is a topic from its first entry on. A setting that would not be honoured is ErrInvalid.
func (c *Client) Configure(ctx context.Context, topic string, settings map[string]string) error {
	return c.do(ctx, &caller.Call{Request: wire.NewSettingsRequest(topic, settings)})
}

// Trim removes a stream's entries before an offset, for good, and returns the offset at which it now starts. Like a read, it
// refuses the name of a topic that has several partitions. Repeating the call does no harm.
func (c *Client) Trim(ctx context.Context, stream string, before uint64) (start uint64, err error) {
	return c.trim(ctx, &wire.TopicRequest{Action: wire.TrimStream, Name: stream}, before)
}

// TrimPartition is Trim for one partition of a topic.
func (c *Client) TrimPartition(ctx context.Context, topic string, partition int, before uint64) (start uint64, err error) {
	return c.trim(ctx, &wire.TopicRequest{Action: wire.TrimTopic, Name: topic, Partition: saturated(partition)}, before)
}

func (c *Client) trim(ctx context.Context, request *wire.TopicRequest, before uint64) (uint64, error) {
	request.Before = wire.Offset(before)
	call := &caller.Call{Request: request}
	if err := c.do(ctx, call); err != nil {
		return 0, err
	}
	return uint64(call.Outcome.Result.Offset), nil
}

// CloseStream makes a stream refuse all further appends with ErrStreamEnded, for good. It can still be read, and no longer counts toward
// its user's quota of streams. The call fails with ErrConditionFailed unless the stream ends at nextOffset. Repeating it does no harm.
func (c *Client) CloseStream(ctx context.Context, stream string, nextOffset uint64) error {
	_, err := c.trim(ctx, &wire.TopicRequest{Action: wire.CloseStream, Name: stream}, nextOffset)
	return err
}

// DeleteStream removes a stream and all of its entries, on the same condition. After that every condition on the stream fails with
// ErrStreamEnded. Unless it is also closed, an append with none begins it again, at nextOffset.
func (c *Client) DeleteStream(ctx context.Context, stream string, nextOffset uint64) error {
	_, err := c.trim(ctx, &wire.TopicRequest{Action: wire.DeleteStream, Name: stream}, nextOffset)
	return err
}
