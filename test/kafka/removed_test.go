package kafka

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local/localtest"
)

func (c *cluster) values(query client.Query) (values string, err error) {
	query.Linearizable = true
	for entry, err := range c.native.Read(c.ctx, query) {
		if err != nil {
			return values, err
		}
		values += fmt.Sprintf("%d:%s ", entry.Index, entry.Value)
	}
	return values, nil
}

func (c *cluster) get(path string) (*http.Response, string) {
	response := localtest.Get(http.Get("http://" + c.follower().Config.HTTP + path))(c.t)
	defer response.Body.Close()
	return response, string(localtest.Get(io.ReadAll(response.Body))(c.t))
}

func TestDeletedRecordsAreGoneThroughEveryProtocol(t *testing.T) {
	c := startCluster(t)
	for _, batch := range []string{"kept a", "trimmed secret secret b", "deleted secret", "kept c", "deleted secret"} {
		words := strings.Fields(batch)
		var records []client.Record
		for _, value := range words[1:] {
			records = append(records, client.Record{Stream: words[0], Value: []byte(value)})
		}
		localtest.Get(c.native.Append(c.ctx, records...))(t)
	}
	var before kadm.Offsets
	before.AddOffset("trimmed", 0, 2, -1)
	localtest.Must(t, localtest.Get(c.admin().DeleteRecords(c.ctx, before))(t).Error())
	localtest.Get(c.admin().DeleteTopic(c.ctx, "deleted"))(t)

	var removed []uint64
	report := func(removal client.Removal) { removed = append(removed, removal.From, removal.Until) }
	for _, read := range []struct {
		client.Query
		want string
		err  error
	}{
		{client.Query{}, "0:a 3:b 5:c ", nil},
		{client.Query{Streams: []string{"trimmed"}}, "3:b ", nil},
		{client.Query{Streams: []string{"deleted"}}, "", nil},
		{client.Query{Streams: []string{"kept", "trimmed", "deleted"}}, "0:a 3:b 5:c ", nil},
		{client.Query{Streams: []string{"trimmed"}, From: client.AtOffset(1)}, "", client.ErrGone},
		{client.Query{Streams: []string{"trimmed"}, From: client.AtOffset(2)}, "3:b ", nil},
		{client.Query{Streams: []string{"trimmed"}, From: client.AtTime(time.UnixMilli(1))}, "", client.ErrGone},
		{client.Query{From: client.AtIndex(0)}, "0:a ", client.ErrGone},
		{client.Query{From: client.AtIndex(0), OnRemoved: report}, "0:a 3:b 5:c ", nil},
	} {
		got, err := c.values(read.Query)
		if requireError(t, err, read.err); got != read.want {
			t.Errorf("%+v gave %q", read.Query, got)
		}
	}
	if !slices.Equal(removed, []uint64{1, 3, 4, 5, 6, 7}) {
		t.Errorf("the removed ranges are said to be %v", removed)
	}

	if _, body := c.get("/v1/read?linearizable=true"); strings.Contains(body, "secret") || !strings.Contains(body, `"removed":{"from":1,"until":7}`) {
		t.Errorf("HTTP gave %s", body)
	}
	if response, body := c.get("/v1/read?from=0&skip_removed=true&text=true"); body != "a\nb\nc\n" || response.Trailer.Get("Tideline-Removed") != "1-7" {
		t.Errorf("HTTP gave %q and %v", body, response.Trailer)
	}
	if response, body := c.get("/v1/read?from=0"); response.StatusCode != http.StatusGone {
		t.Errorf("HTTP gave %s", body)
	}

	for i, record := range c.poll(c.franz(kgo.ConsumeTopics(wire.WholeLogTopic)), 3) {
		if got := fmt.Sprintf("%d:%s", record.Offset, record.Value); got != []string{"0:a", "3:b", "5:c"}[i] {
			t.Errorf("record %d of the whole log is %s", i, got)
		}
	}
	var gap kmsg.RecordBatch
	localtest.Must(t, gap.ReadFrom(c.dial(c.leader()).fetch(wire.WholeLogTopic, 6).RecordBatches))
	if gap.NumRecords != 0 || gap.FirstOffset != 6 || gap.LastOffsetDelta != 0 {
		t.Errorf("a consumer of the whole log is taken to its end by %+v", gap)
	}
}
