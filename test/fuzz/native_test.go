package fuzz

import (
	"encoding/binary"
	"testing"

	"tideline/internal/core/access"
	"tideline/internal/core/caller"
	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

func nativeInput(messages ...wire.Message) (input []byte) {
	for _, message := range messages {
		body := wire.Encode(nil, message)[wire.MessageHeaderBytes:]
		input = append(binary.BigEndian.AppendUint32(input, uint32(len(body))), body...)
	}
	return input
}

func decodeNative(request []byte) (wire.Message, error) {
	body := request[4:]
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(body)))
	header = binary.LittleEndian.AppendUint32(header, wire.Checksum(header))
	message, err := wire.Decode(append(binary.LittleEndian.AppendUint32(header, wire.Checksum(body)), body...))
	if saving, ok := message.(*wire.AppendRequest); ok {
		for _, part := range saving.Batches {
			mend(part.Batch)
		}
	}
	return message, err
}

func saving(id wire.RequestID, client string, sequence wire.Sequence, stream string) *wire.AppendRequest {
	return &wire.AppendRequest{Route: wire.Route{ID: id}, Append: wire.Append{
		Client: client, Sequence: sequence, Batches: []wire.StreamBatch{{Stream: stream, Batch: someBatch()}},
	}}
}

// The client is a user with rights to the streams that begin with "a", and must learn nothing of another.
func FuzzNativeRequests(f *testing.F) {
	route := func(id wire.RequestID) wire.Route { return wire.Route{ID: id} }
	fenced, produced := saving(3, "", 0, "a"), saving(3, "", 0, "a")
	fenced.Conditions = []wire.Condition{{Stream: "a", NextOffset: 2}}
	produced.ToTopic, produced.Batches[0].Batch = true, markedBatch()
	f.Add(nativeInput(saving(1, "c", 1, "a"), saving(2, "c", 1, "a"), fenced,
		&wire.ReadRequest{ID: 4, Streams: []string{"a", "ab"}, Until: wire.Forever, Credit: 1}, &wire.Credit{ID: 4, Bytes: 999},
		&wire.Cancel{ID: 4}, &wire.ReadRequest{ID: 5, Streams: []string{"a"}, Origin: wire.FromTime, From: 6, Credit: 999},
		&wire.EndRequest{ID: 6, Streams: []string{"a"}, Linearizable: true}, &wire.StatusRequest{ID: 7}, &wire.Ping{ID: 8}))
	f.Add(nativeInput(&wire.ClientRequest{Route: route(1)}, saving(2, "~1@alice", 1, "a"),
		&wire.ClientRequest{Route: route(3), Action: wire.RetireID, Client: "~1@alice"},
		&wire.ClientRequest{Route: route(4), Action: wire.LastSequence, Client: "c"}, &wire.ReadRequest{ID: 5, Credit: 999}))
	f.Add(nativeInput(&wire.ClientRequest{Route: route(1)}, &wire.TopicRequest{Route: route(2), Name: "a", Partitions: 2},
		produced, &wire.TopicRequest{Route: route(4), Action: wire.TrimTopic, Name: "a", Before: 1},
		&wire.CatalogRequest{ID: 5, Topics: []string{"a", "secret"}, Group: "a"}, &wire.CatalogRequest{ID: 6, ListTopics: true}))

	mine := access.Prefixes{"a"}
	rights := access.Rights{Read: mine, Append: mine, Admin: mine, Groups: mine}
	f.Fuzz(func(t *testing.T, input []byte) {
		r := newRig(t)
		r.ticketed = map[replica.Connection]wire.Write{}
		r.send(1, &wire.Hello{Version: wire.ProtocolVersion}, saving(1, "c@bob", 1, "secret"),
			&wire.TopicRequest{Route: route(2), Name: "secret", Partitions: 1})
		r.send(2, &wire.Hello{Version: wire.ProtocolVersion})
		for request := range requestsIn(input) {
			if message, err := decodeNative(request); err == nil && rights.Judge("alice", message) == nil {
				r.send(2, access.Own("alice", message))
			}
			for range roundsPerRequest {
				r.round(func(reply replica.ToClient) { checkReply(t, &rights, reply.Message) })
			}
		}
	})
}

func checkReply(t *testing.T, rights *access.Rights, reply wire.Message) {
	shown := func(name string) {
		if !rights.Read.Cover(name) {
			t.Fatalf("the user was shown %q in %+v", name, reply)
		}
	}
	switch reply := reply.(type) {
	case *wire.Entries:
		if err := caller.Unpack(reply, func(entry caller.Entry) { shown(entry.Stream) }); err != nil {
			t.Fatal("the log took in what a reader cannot read:", err)
		}
	case *wire.Catalog:
		rights.Censor(reply)
		for _, view := range reply.Topics {
			if view.Partitions > 0 || len(view.Ends) > 0 {
				shown(view.Name)
			}
		}
	}
}
