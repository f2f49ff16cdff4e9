package client

import (
	"context"
	"fmt"
	"iter"

	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
)

// Stream is a stream, and where it ends.
type Stream struct {
	Name       string `json:"name"`
	NextOffset uint64 `json:"next_offset"`
}

// Topic is how Kafka's clients see some streams.
type Topic struct {
	Name       string            `json:"name"`
	Partitions []Partition       `json:"partitions"` // From number 0.
	Settings   map[string]string `json:"settings"`   // Those that were given, such as retention.ms.
}

// Partition is one stream of a topic, and the offsets that it has.
type Partition struct {
	Stream      string `json:"stream"`
	FirstOffset uint64 `json:"first_offset"` // The retention of the whole log may have deleted more.
	NextOffset  uint64 `json:"next_offset"`
	Entries     uint64 `json:"entries"` // Those between the two, removed or not. After a restore that is not their difference.
}

// Group is a Kafka consumer group, with its committed offsets in the topics that the user may see.
type Group struct {
	Name    string            `json:"name"`
	Offsets []CommittedOffset `json:"offsets"`
	// Unbegun has those topics' other partitions that hold entries, each with its first offset. A consumer may be stuck there.
	// It may also have chosen to begin at the end, or not to read that partition, so they count for no lag.
	Unbegun []CommittedOffset `json:"unbegun,omitempty"`
}

// CommittedOffset is where a group will go on reading a partition.
type CommittedOffset struct {
	Topic     string `json:"topic"`
	Partition int    `json:"partition"`
	Offset    int64  `json:"offset"`
	Lag       uint64 `json:"lag"` // The entries that lie beyond it.
}

// Streams yields the streams that the user may see, in the order of their names. Like the other listings it is linearizable,
// and an error is the last thing that it yields.
func (c *Client) Streams(ctx context.Context) iter.Seq2[Stream, error] {
	return c.StreamsWithPrefix(ctx, "")
}

// StreamsWithPrefix is Streams for the names that begin in one way. What it costs follows what it yields, however many streams there are.
func (c *Client) StreamsWithPrefix(ctx context.Context, prefix string) iter.Seq2[Stream, error] {
	return listPages(ctx, c, wire.CatalogRequest{ListStreams: true, Prefix: prefix}, func(page *wire.Catalog) (streams []Stream, _ error) {
		for _, view := range page.Topics {
			streams = append(streams, Stream{view.Name, uint64(view.Ends[0])})
		}
		return streams, nil
	})
}

// Topics yields the topics that the user may see.
func (c *Client) Topics(ctx context.Context) iter.Seq2[Topic, error] {
	return listPages(ctx, c, wire.CatalogRequest{ListTopics: true}, func(page *wire.Catalog) (topics []Topic, _ error) {
		for _, view := range page.Topics {
			topics = append(topics, topicOf(view, page.Rescues.Floor()))
		}
		return topics, nil
	})
}

// Topic describes one topic, or fails with ErrNoTopic.
func (c *Client) Topic(ctx context.Context, name string) (Topic, error) {
	catalog, err := c.catalog(ctx, wire.CatalogRequest{Topics: []string{name}})
	switch {
	case err != nil:
		return Topic{}, err
	case catalog.Topics[0].Denied:
		return Topic{}, &Error{Detail: fmt.Sprintf("the user has no right to topic %q", name), reason: ErrDenied}
	case catalog.Topics[0].Partitions == 0:
		return Topic{}, &Error{Detail: fmt.Sprintf("there is no topic %q", name), reason: ErrNoTopic}
	}
	return topicOf(catalog.Topics[0], catalog.Rescues.Floor()), nil
}

func topicOf(view wire.TopicView, floor wire.Floor) Topic {
	topic := Topic{Name: view.Name, Settings: view.Settings.Map()}
	for number, end := range view.Ends {
		stream, start := PartitionStream(view.Name, number), view.Start(number)
		topic.Partitions = append(topic.Partitions, Partition{stream, uint64(start), uint64(end), uint64(floor.Between(start, end))})
	}
	return topic
}

// Groups yields the consumer groups that the user may use.
func (c *Client) Groups(ctx context.Context) iter.Seq2[Group, error] {
	return listPages(ctx, c, wire.CatalogRequest{ListGroups: true}, func(page *wire.Catalog) (groups []Group, _ error) {
		topics, floor := map[string]*wire.TopicView{}, page.Rescues.Floor()
		for _, view := range page.Groups {
			group := Group{Name: view.Name, Offsets: []CommittedOffset{}}
			for _, committedOffset := range view.CommittedOffsets {
				if topics[committedOffset.Topic] == nil {
					catalog, err := c.catalog(ctx, wire.CatalogRequest{Topics: []string{committedOffset.Topic}})
					if err != nil {
						return nil, err
					}
					topics[committedOffset.Topic] = &catalog.Topics[0]
				}
				if lag, exists := topics[committedOffset.Topic].Lag(committedOffset, floor); exists {
					group.Offsets = append(group.Offsets, CommittedOffset{committedOffset.Topic, int(committedOffset.Partition), committedOffset.Offset, lag})
				}
			}
			group.Unbegun = unbegun(view.CommittedOffsets, topics, floor)
			groups = append(groups, group)
		}
		return groups, nil
	})
}

func unbegun(committed []wire.CommittedOffset, topics map[string]*wire.TopicView, floor wire.Floor) (list []CommittedOffset) {
	for first, lag := range wire.Unbegun(committed, topics, floor) {
		list = append(list, CommittedOffset{first.Topic, int(first.Partition), first.Offset, lag})
	}
	return list
}

func (c *Client) catalog(ctx context.Context, request wire.CatalogRequest) (*wire.Catalog, error) {
	request.Linearizable = true
	call := &caller.Call{Request: &request}
	if err := c.do(ctx, call); err != nil {
		return nil, err
	}
	return call.Outcome.Reply.(*wire.Catalog), nil
}

// listPages yields the items of each page in turn.
func listPages[T any](ctx context.Context, c *Client, first wire.CatalogRequest, itemsOf func(*wire.Catalog) ([]T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for request := first; ; {
			var items []T
			page, err := c.catalog(ctx, request)
			if err == nil {
				items, err = itemsOf(page)
			}
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if request.From, request.FromName = page.Next, page.NextName; page.Next == 0 && page.NextName == "" {
				return
			}
		}
	}
}
