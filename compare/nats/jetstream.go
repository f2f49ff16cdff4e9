package main

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/bench"
)

// jetStream is one stream with five replicas, as a bench.Peer. An entry's offset is its sequence number less one.
type jetStream struct {
	bench.Strangers
	addrs []string
	// atomic chooses between NATS's two kinds of batch.
	atomic bool
	// retries gives each append an ID, so that it can be sent again. That costs speed, so only a run with a fault does.
	retries bool
	name    string
	admin   jetstream.JetStream
}

// dial never fails for lack of a server, and notices a dead one as soon as it reasonably can.
func (j *jetStream) dial() *nats.Conn {
	options := []nats.Option{
		nats.RetryOnFailedConnect(true), nats.MaxReconnects(-1), nats.ReconnectWait(20 * time.Millisecond),
		nats.ReconnectJitter(0, 0), nats.Timeout(300 * time.Millisecond), nats.WriteBufferSize(256 << 10),
	}
	if j.retries {
		options = append(options, nats.PingInterval(200*time.Millisecond))
	}
	connection, err := nats.Connect(strings.Join(j.addrs, ","), options...)
	if err != nil {
		panic(err)
	}
	return connection
}

// insist repeats a question to the cluster, which answers none while it is choosing a leader.
func insist(ctx context.Context, ask func(context.Context) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ctx.Err() == nil {
		once, cancel := context.WithTimeout(ctx, time.Second)
		err = ask(once)
		if cancel(); err == nil {
			return nil
		}
		time.Sleep(100 * time.Millisecond)
	}
	return errors.Join(ctx.Err(), err)
}

// awaitCluster returns once all five servers can hold a stream.
func (j *jetStream) awaitCluster(ctx context.Context) (err error) {
	if j.admin, err = jetstream.New(j.dial()); err != nil {
		return err
	}
	if err := j.CreateStreams(ctx, []string{"trial"}); err != nil {
		return err
	}
	return j.admin.DeleteStream(ctx, "trial")
}

func (j *jetStream) CreateStreams(ctx context.Context, names []string) error {
	return insist(ctx, func(ctx context.Context) error {
		_, err := j.admin.CreateStream(ctx, jetstream.StreamConfig{
			Name: names[0], Replicas: replicas, Storage: jetstream.FileStorage,
			AllowAtomicPublish: j.atomic, AllowBatchPublish: !j.atomic,
		})
		return err
	})
}

func (j *jetStream) UseStreams(names []string) { j.name = names[0] }

func (j *jetStream) describe(ctx context.Context) (info *jetstream.StreamInfo, err error) {
	err = insist(ctx, func(ctx context.Context) error {
		stream, err := j.admin.Stream(ctx, j.name)
		if err != nil {
			return err
		}
		if info = stream.CachedInfo(); info.Cluster.Leader == "" {
			return errors.New("the stream has no leader")
		}
		return nil
	})
	return info, err
}

func (j *jetStream) leader(ctx context.Context) (int, error) {
	info, err := j.describe(ctx)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(info.Cluster.Leader)
}

func (j *jetStream) Connect(bench.Placement) bench.Client { return &client{jetStream: j} }

func (c *client) End(ctx context.Context, streams []string) (wire.Index, []wire.Offset, error) {
	if len(streams) == 0 {
		return 0, nil, nil
	}
	info, err := c.describe(ctx)
	if err != nil {
		return 0, nil, err
	}
	return 0, []wire.Offset{wire.Offset(info.State.LastSeq)}, nil
}

// Open reads from the start, which is all that the audit asks.
func (c *client) Open(ctx context.Context, _ bench.Query) (bench.Reader, error) {
	r := &reader{stream: c.name}
	return r, insist(ctx, func(ctx context.Context) error {
		consumer, err := c.admin.OrderedConsumer(ctx, c.name, jetstream.OrderedConsumerConfig{})
		if err == nil {
			r.messages, err = consumer.Messages(jetstream.PullMaxMessages(20_000))
		}
		return err
	})
}

type reader struct {
	stream   string
	messages jetstream.MessagesContext
}

func (r *reader) Next(ctx context.Context, entry *audit.Entry) error {
	message, err := r.messages.Next(jetstream.NextContext(ctx))
	if err != nil {
		return err
	}
	about, err := message.Metadata()
	if err == nil {
		*entry = audit.Entry{Stream: r.stream, Offset: wire.Offset(about.Sequence.Stream - 1)}
		entry.Value = message.Data()
	}
	return err
}

func (*reader) Buffered() bool       { return false }
func (*reader) Position() wire.Index { return 0 }
func (r *reader) Close()             { r.messages.Stop() }
