package client_test

import (
	"errors"
	"slices"
	"testing"

	"tideline/client"
	"tideline/internal/check/knownbug"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestADefaultReadTellsOfEntriesThatWereRemovedAheadOfIt(t *testing.T) {
	bug, cluster := knownbug.Expect(t, "C22"), localtest.Start(t, local.Options{Replicas: 1})
	log := patientClient(t, client.Config{Addrs: cluster.Addrs()})
	for _, stream := range []string{"kept", "trimmed", "kept"} {
		must(log.Append(t.Context(), client.Record{Stream: stream}))
	}
	must(log.Trim(t.Context(), "trimmed", 1))
	var got []uint64
	for entry, err := range log.Read(t.Context(), client.Query{Linearizable: true}) {
		if errors.Is(err, client.ErrGone) {
			return
		}
		localtest.Must(t, err)
		got = append(got, entry.Index)
	}
	if !slices.Equal(got, []uint64{0, 2}) {
		t.Fatal("the read gave the entries", got)
	}
	bug.Errorf("the read went from entry 0 to entry 2 without a word")
}
