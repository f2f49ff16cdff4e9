package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func readAll(t *testing.T, log *client.Client, query client.Query) (entries []client.Entry) {
	t.Helper()
	query.Linearizable = true
	for entry, err := range log.Read(t.Context(), query) {
		if err != nil {
			t.Fatal(err)
		}
		entries = append(entries, entry)
	}
	return entries
}

func patientClient(t *testing.T, config client.Config) *client.Client {
	config.Timeout = localtest.Patience
	return newClient(t, config)
}

func TestRecordsComeBackAsTheyWent(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 3})
	log := patientClient(t, client.Config{Addrs: cluster.Addrs()[:1], ReadAheadBytes: 1000})
	if entries := readAll(t, log, client.Query{}); len(entries) != 0 {
		t.Fatalf("a new log holds %v", entries)
	}
	records := []client.Record{
		{Stream: "a", Key: []byte{}, Value: nil, Time: time.UnixMilli(1000)},
		{Stream: "a", Value: []byte{0xff}, Time: time.UnixMilli(1001), Headers: []client.Header{{Name: "h"}}},
		{Stream: "b", Value: bytes.Repeat([]byte{7}, client.MaxEntryBytes), Time: time.UnixMilli(1002)},
		{Stream: "a", Key: []byte("k"), Value: []byte{}, Time: time.UnixMilli(5000)},
	}
	must(log.Append(t.Context(), records[:3]...))
	if receipt := must(log.Append(t.Context(), records[3])); receipt.Index != 3 || receipt.Offset != 2 {
		t.Errorf("the last append got %+v", receipt)
	}
	for i, entry := range readAll(t, log, client.Query{}) {
		if !reflect.DeepEqual(entry.Record, records[i]) || entry.Offset != []uint64{0, 1, 0, 2}[i] {
			t.Errorf("entry %d came back changed", i)
		}
	}
	for _, test := range []struct {
		query client.Query
		want  []uint64
	}{
		{client.Query{}, []uint64{0, 1, 2, 3}},
		{client.Query{From: client.AtIndex(1), Until: 3}, []uint64{1, 2}},
		{client.Query{Until: 1, Node: 2}, []uint64{0}},
		{client.Query{Streams: []string{"a"}, From: client.AtOffset(1)}, []uint64{1, 3}},
		{client.Query{Streams: []string{"a"}, From: client.AtTime(time.UnixMilli(4000))}, []uint64{3}},
		{client.Query{From: client.AtIndex(4)}, nil},
		{client.Query{From: client.AtEnd()}, nil},
	} {
		var got []uint64
		for _, entry := range readAll(t, log, test.query) {
			got = append(got, entry.Index)
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%+v read %v, not %v", test.query, got, test.want)
		}
	}
	if end := must(log.End(t.Context(), "a", "none")); end.Index != 4 || !slices.Equal(end.Offsets, []uint64{3, 0}) {
		t.Errorf("the end is %+v", end)
	}
}

func TestRefusalsSayWhatHappened(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 3}), t.Context()
	log := patientClient(t, client.Config{Addrs: cluster.Addrs(), ClientID: "named"})
	record := client.Record{Stream: "s"}
	must(log.Append(ctx, record))

	_, err := log.AppendBatch(ctx, client.Batch{Records: []client.Record{record}, If: []client.Condition{{Stream: "s"}}})
	wantError(t, err, client.ErrRefused, client.ErrConditionFailed)
	if failure, _ := errors.AsType[*client.Error](err); failure.Stream != "s" || failure.NextOffset != 1 {
		t.Errorf("the refusal is %+v", failure)
	}
	_, err = log.Append(ctx, client.Record{Stream: "s", Value: make([]byte, client.MaxEntryBytes+1)})
	wantError(t, err, client.ErrRefused, client.ErrTooLarge)
	_, err = log.Append(ctx)
	wantError(t, err, client.ErrRefused, client.ErrInvalid)
	_, err = log.Open(ctx, client.Query{From: client.AtIndex(2)})
	wantError(t, err, client.ErrRefused, client.ErrBeyondEnd)

	if receipt := must(log.Append(ctx, record)); receipt.Sequence != 2 || must(log.LastSequence(ctx, "named")) != 2 {
		t.Errorf("the refusals used a number up: %+v", receipt)
	}
	if err := log.Retire(ctx, "named"); err != nil {
		t.Fatal(err)
	}
	_, err = log.Append(ctx, record)
	wantError(t, err, client.ErrRefused, client.ErrClientRetired)
	_, err = patientClient(t, client.Config{Addrs: cluster.Addrs(), Cluster: "1"}).Append(ctx, record)
	wantError(t, err, client.ErrRefused, client.ErrWrongCluster)
}

func TestTwoProcessesWithOneClientID(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{}), t.Context()
	config := client.Config{Addrs: cluster.Addrs(), ClientID: "billing"}
	old, replacement := patientClient(t, config), patientClient(t, config)
	invoice := func(text string, at int64) client.Batch {
		return client.Batch{Sequence: 1, Records: []client.Record{{Stream: "s", Value: []byte(text), Time: time.UnixMilli(at)}}}
	}
	first := must(old.AppendBatch(ctx, invoice("17", 1)))
	if again := must(replacement.AppendBatch(ctx, invoice("17", 2))); !again.Repeat || again.Index != first.Index {
		t.Errorf("%+v was repeated as %+v", first, again)
	}
	_, err := replacement.AppendBatch(ctx, invoice("18", 1))
	wantError(t, err, client.ErrRefused, client.ErrSequenceConflict)

	for sequence := range uint64(wire.MinKeep) {
		must(replacement.AppendBatch(ctx, client.Batch{Sequence: sequence + 2, Records: []client.Record{{Stream: "s"}}}))
	}
	_, err = old.AppendBatch(ctx, invoice("18", 1))
	wantError(t, err, client.ErrUnknown, client.ErrUnchecked)
}

func TestARefusedConditionStopsTheAppendsBehindIt(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 1}), t.Context()
	// With the small buffer each Submit waits for the append before it to end.
	for stream, buffer := range map[string]int{"in-flight": 0, "waiting": 1} {
		log := patientClient(t, client.Config{Addrs: cluster.Addrs(), BufferBytes: buffer})
		record := client.Record{Stream: stream}
		at := func(offset uint64) client.Batch {
			return client.Batch{Records: []client.Record{record}, If: []client.Condition{{Stream: stream, NextOffset: offset}}}
		}
		// A rival's entry. Its callback holds back the news of the refusal until all are submitted.
		submitted := make(chan struct{})
		log.Submit(ctx, client.Batch{Records: []client.Record{record}}, func(client.Receipt, error) { <-submitted })
		var outcomes [3]error
		for offset := range uint64(len(outcomes)) {
			log.Submit(ctx, at(offset), func(_ client.Receipt, err error) { outcomes[offset] = err })
		}
		close(submitted)
		wantError(t, log.Flush(ctx), client.ErrRefused, client.ErrConditionFailed)
		for _, err := range outcomes {
			wantError(t, err, client.ErrRefused, client.ErrConditionFailed)
		}
		log.Submit(ctx, at(1), func(_ client.Receipt, err error) { outcomes[0] = err })
		localtest.Must(t, errors.Join(log.Flush(ctx), outcomes[0]))
	}
}

// TestFaultsCostNoEntry keeps a pipeline and a subscription going while each replica in turn fails, so that both the
// leader and the subscription's replica are hit.
func TestFaultsCostNoEntry(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{}), t.Context()
	producer := patientClient(t, client.Config{Addrs: cluster.Addrs()[:1]})
	consumer := patientClient(t, client.Config{Addrs: cluster.Addrs()[:1]})
	// The first replica to fail is the only one that the clients were given, so each must have met it by then.
	must(producer.ReplicaStatus(ctx, 0))
	reader := must(consumer.Open(ctx, client.Query{Follow: true}))
	var submitted uint64
	submit := func(count int) {
		for range count {
			want := submitted
			submitted++
			batch := client.Batch{Records: []client.Record{{Stream: "s", Value: fmt.Append(nil, want)}}}
			producer.Submit(ctx, batch, func(receipt client.Receipt, err error) {
				if err != nil || receipt.Index != want {
					t.Errorf("append %d got %+v, %v", want, receipt, err)
				}
			})
		}
	}
	for round := range 2 * len(cluster.Nodes()) {
		node := cluster.Nodes()[round/2]
		fail, mend := node.Pause, node.Resume
		if round%2 == 1 {
			fail, mend = func() error { node.Kill(); return nil }, node.Start
		}
		submit(500)
		must(0, fail())
		submit(500)
		waiting, cancel := context.WithTimeout(ctx, localtest.Patience)
		for next := submitted - 1000; next < submitted; next++ {
			if entry := must(reader.Next(waiting)); entry.Index != next || string(entry.Value) != strconv.Itoa(int(next)) {
				t.Fatalf("wanted entry %d, and got %q at %d", next, entry.Value, entry.Index)
			}
		}
		must(0, mend())
		must(cluster.Settle(waiting))
		cancel()
	}
	producer.Flush(ctx)
	if end := must(consumer.End(ctx)); end.Index != submitted {
		t.Errorf("%d appends made %d entries", submitted, end.Index)
	}
}

func TestAppendsGoThroughAFollowerWhenTheLeaderIsOutOfReach(t *testing.T) {
	cluster := localtest.Start(t, local.Options{})
	leader := must(cluster.Leader(t.Context()))
	log := newClient(t, client.Config{
		Addrs:   cluster.Addrs(),
		Timeout: 5 * time.Second,
		Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == leader.Config.Addr {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		},
	})
	for want := range uint64(20) {
		if receipt, err := log.Append(t.Context(), client.Record{Stream: "s"}); err != nil || receipt.Index != want {
			t.Fatalf("append %d got %+v, %v", want, receipt, err)
		}
	}
}

func TestFollowingFromATimeYetToComeGivesNothingEarlier(t *testing.T) {
	cluster, ctx := localtest.Start(t, local.Options{Replicas: 1}), t.Context()
	log, later := patientClient(t, client.Config{Addrs: cluster.Addrs()}), time.Now().Add(time.Minute)
	reader := must(log.Open(ctx, client.Query{Topics: []string{"t"}, From: client.AtTime(later), Follow: true}))
	defer reader.Close()
	for _, date := range []time.Time{later.Add(-time.Second), later, later.Add(-time.Second)} {
		must(log.Append(ctx, client.Record{Topic: "t", Time: date}, client.Record{Topic: "t", Key: []byte{}, Time: date}))
	}
	for want := uint64(2); want < 6; want++ {
		if entry := must(reader.Next(ctx)); entry.Index != want {
			t.Fatalf("got index %d, want %d", entry.Index, want)
		}
	}
}
