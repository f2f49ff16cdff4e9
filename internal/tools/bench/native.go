package bench

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"tideline/client"
	"tideline/internal/check/audit"
	"tideline/internal/core/base/assert"
	"tideline/internal/core/wire"
	"tideline/internal/net/socket"
	"tideline/internal/tools/bench/workload"
)

// native is a Tideline cluster, seen through the public Go client just as users see it.
type native struct {
	config    client.Config
	replicas  []wire.NodeID
	relays    []wire.NodeID
	httpDoors map[wire.NodeID]string
	admin     *client.Client
	sockets   *sockets // Nil unless the workload breaks them.
}

func dialNative(ctx context.Context, addrs []string, proof socket.Credentials, options *Options) (*native, error) {
	config := client.Config{Addrs: addrs, TLS: proof.TLS, User: proof.User, Password: proof.Password, Zone: options.Zone}
	config.TrustRelays = options.TrustRelays || len(options.Addrs) == 0 || proof.User == ""
	admin, err := client.New(config)
	if err != nil {
		return nil, err
	}
	n := &native{config: config, admin: admin, httpDoors: make(map[wire.NodeID]string)}
	if options.Workload.Does(workload.Disconnect) {
		n.sockets = new(sockets)
	}
	status, err := admin.ReplicaStatus(ctx, 0)
	if err != nil {
		n.close()
		return nil, err
	}
	if config.TrustRelays && status.Population > 0 { // In a large cluster a replica lists only the top of the tree.
		whole, err := admin.Status(ctx)
		if err != nil {
			n.close()
			return nil, err
		}
		status.Relays = nil
		for _, node := range whole.Nodes {
			if wire.NodeID(node.ID).IsRelay() {
				status.Relays = append(status.Relays, node.Member)
			}
		}
	}
	for _, member := range status.Members {
		n.replicas = append(n.replicas, wire.NodeID(member.ID))
	}
	for _, relay := range status.Relays {
		if id := wire.NodeID(relay.ID); config.TrustRelays && !id.IsGateway() { // A gateway has no copy to audit.
			n.relays = append(n.relays, id)
		}
	}
	for _, holder := range slices.Concat(status.Members, status.Relays) {
		n.httpDoors[wire.NodeID(holder.ID)] = holder.HTTP
	}
	return n, nil
}

func (n *native) close() { _ = n.admin.Close() }

func (n *native) Replicas() []wire.NodeID { return n.replicas }

func (n *native) Inspect(ctx context.Context, replica wire.NodeID) (ReplicaView, error) {
	status, err := n.admin.ReplicaStatus(ctx, int(replica))
	if err != nil {
		return ReplicaView{}, err
	}
	return ReplicaView{
		Leads: status.Role == wire.Leader.String(), Term: wire.Term(status.Term), Entries: wire.Index(status.Entries),
		MissingBytes: status.MissingBytes, Trusted: status.Standing == wire.Proven.String(), Formatting: status.Formatting,
		FirstLocal: status.FirstLocal, OpenSegment: status.OpenSegment,
	}, nil
}

func (n *native) Handover(ctx context.Context, to wire.NodeID) error {
	_, err := n.admin.Handover(ctx, int(to))
	return err
}

func (n *native) Connect(place Placement) Client {
	// Producers bound their own unanswered bytes, because a full buffer would block the others in their shard.
	config := n.config
	config.BufferBytes, config.ReadAheadBytes = 1<<30, place.ReadAheadBytes
	config.QuickCallbacks, config.Timeout = true, place.Timeout
	dialer := thriftyDialer()
	config.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, "tcp", addr)
		if err == nil && place.Pollers != nil {
			conn = place.Pollers.Adopt(conn)
		}
		if err == nil && n.sockets != nil {
			n.sockets.add(addr, conn)
		}
		return conn, err
	}
	log, err := client.New(config)
	assert.That(err == nil, "addresses that suited one client suit the next")
	return &nativeClient{log: log, hasTrail: config.TLS != nil || config.User != ""}
}

type nativeClient struct {
	log      *client.Client
	records  []client.Record // Reused from one append to the next.
	hasTrail bool
}

// Greet asks a harmless question that only the leader can answer.
func (c *nativeClient) Greet(ctx context.Context) error {
	_, err := c.log.LastSequence(ctx, "bench")
	return err
}

func (c *nativeClient) Append(stream string, records []wire.Record, done func(audit.Answer)) {
	c.records = c.records[:0]
	for i := range records {
		c.records = append(c.records, client.Record{Stream: stream, Key: records[i].Key, Value: records[i].Value})
	}
	t, _ := spareTranslators.Get().(*translator)
	if t == nil {
		t = new(translator)
		t.callback = t.translate
	}
	t.done = done
	c.log.Submit(context.Background(), client.Batch{Records: c.records}, t.callback)
}

// translator turns the client's answer into the audit's. It is a closure that can be reused.
type translator struct {
	done     func(audit.Answer)
	callback func(client.Receipt, error)
}

var spareTranslators sync.Pool

func (t *translator) translate(receipt client.Receipt, err error) {
	defer spareTranslators.Put(t)
	switch {
	case errors.Is(err, client.ErrRefused):
		t.done(audit.Answer{Outcome: audit.Refused})
	case err != nil:
		t.done(audit.Answer{Outcome: audit.Unknown})
	default:
		t.done(audit.Answer{Outcome: audit.Saved, Index: wire.Index(receipt.Index), Offset: wire.Offset(receipt.Offset)})
	}
}

func (c *nativeClient) End(ctx context.Context, streams []string) (wire.Index, []wire.Offset, error) {
	end, err := c.log.End(ctx, streams...)
	offsets := make([]wire.Offset, len(end.Offsets))
	for i, offset := range end.Offsets {
		offsets[i] = wire.Offset(offset)
	}
	return wire.Index(end.Index), offsets, err
}

func (c *nativeClient) Open(ctx context.Context, query Query) (Reader, error) {
	from := client.AtIndex(uint64(query.From))
	if query.From == audit.Anywhere {
		from = client.AtEnd()
	}
	asked := client.Query{
		Streams: query.Streams, From: from, Until: uint64(query.Until), Linearizable: query.Linearizable,
		Follow: query.Until == 0 && !query.Linearizable, Node: int(query.Replica),
	}
	if c.hasTrail && len(query.Streams) == 0 {
		return openAroundTrail(ctx, c.log, asked)
	}
	reader, err := c.log.Open(ctx, asked)
	if err != nil {
		return nil, err
	}
	return nativeReader{reader}, nil
}

func (c *nativeClient) Close() { _ = c.log.Close() }

type nativeReader struct{ *client.Reader }

func (r nativeReader) Buffered() bool       { return r.Reader.Buffered() > 0 }
func (r nativeReader) Position() wire.Index { return wire.Index(r.Reader.Position()) }

func (r nativeReader) Next(ctx context.Context, entry *audit.Entry) error {
	got, err := r.Reader.Next(ctx)
	if err == nil {
		convert(&got, entry)
	}
	return err
}

func (r nativeReader) Lend(ctx context.Context, visit visitor) error {
	var entry audit.Entry
	return r.Visit(ctx, func(entries []client.Entry) bool {
		more := true
		for i := range entries {
			convert(&entries[i], &entry)
			more = visit(&entry, i == 0) && more
		}
		return more
	})
}

func convert(got *client.Entry, entry *audit.Entry) {
	entry.Index, entry.Stream, entry.Offset = wire.Index(got.Index), got.Stream, wire.Offset(got.Offset)
	entry.Time, entry.Key, entry.Value, entry.Headers = got.Time.UnixMilli(), got.Key, got.Value, nil
	for _, header := range got.Headers {
		entry.Headers = append(entry.Headers, wire.Header(header))
	}
}
