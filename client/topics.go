package client

import (
	"context"
	"math"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// CreateTopic makes a topic, with settings as for Configure. It fails with ErrTopicExists if there is one, or a stream of that name.
func (c *Client) CreateTopic(ctx context.Context, topic string, partitions int, settings map[string]string) error {
	request := wire.NewSettingsRequest(topic, settings)
	request.Action, request.Partitions = wire.CreateTopic, saturated(partitions)
	return c.do(ctx, &caller.Call{Request: request})
}

// GrowTopic raises the number of a topic's partitions. A key may then go to another partition than before.
func (c *Client) GrowTopic(ctx context.Context, topic string, partitions int) error {
	return c.do(ctx, &caller.Call{Request: &wire.TopicRequest{Action: wire.GrowTopic, Name: topic, Partitions: saturated(partitions)}})
}

// DeleteTopic removes a topic and all of its entries, for good. If it had settings or several partitions, appends to it are
// then refused until it is created again.
func (c *Client) DeleteTopic(ctx context.Context, topic string) error {
	return c.do(ctx, &caller.Call{Request: &wire.TopicRequest{Action: wire.DeleteTopic, Name: topic}})
}

// saturated keeps a number that is out of range so.
func saturated(number int) uint32 { return uint32(min(uint64(number), math.MaxUint32)) }
