package client_test

import (
	"slices"
	"testing"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestADefaultReadTellsOfEntriesThatWereRemovedAheadOfIt(t *testing.T) {
	log := patientClient(t, client.Config{Addrs: localtest.Start(t, local.Options{Replicas: 1}).Addrs()})
	for _, stream := range []string{"kept", "trimmed", "kept", "trimmed", "kept"} {
		must(log.Append(t.Context(), client.Record{Stream: stream}))
	}
	must(log.Trim(t.Context(), "trimmed", 1))
	for _, row := range []struct {
		query  client.Query
		marked []uint64
	}{
		{client.Query{}, []uint64{2}},
		{client.Query{Prefix: "trim"}, []uint64{3}},
		{client.Query{Streams: []string{"trimmed"}}, []uint64{3}},
		{client.Query{Streams: []string{"kept", "trimmed"}}, []uint64{2}},
		{client.Query{Streams: []string{"kept"}}, nil},
	} {
		isTold := false
		for _, row.query.OnRemoved = range []func(client.Removal){nil, func(r client.Removal) { isTold = isTold || r.From <= 1 && 1 < r.Until }} {
			var marked []uint64
			for entry, err := range log.Read(t.Context(), row.query) {
				if localtest.Must(t, err); entry.FollowsRemoval {
					marked = append(marked, entry.Index)
				}
			}
			if !slices.Equal(marked, row.marked) {
				t.Errorf("%+v marked the entries %v", row.query, marked)
			}
		}
		if isTold != (row.marked != nil) {
			t.Errorf("%+v was told of entry 1: %v", row.query, isTold)
		}
	}
}
