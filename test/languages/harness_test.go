//go:build clients

package languages

import (
	"context"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if t.Failed() || time.Since(began) > localtest.Patience {
			t.Fatal("gave up waiting until", what)
		}
	}
}

func leaderOf(t testing.TB, cluster *local.Cluster) *local.Node {
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	defer cancel()
	leader, err := cluster.Settle(ctx)
	must(t, err)
	return leader
}

func goClient(t testing.TB, cluster *local.Cluster) *client.Client {
	log, err := client.New(client.Config{Addrs: cluster.Addrs()})
	must(t, err)
	t.Cleanup(func() { log.Close() })
	return log
}

func readAll(t testing.TB, log *client.Client, query client.Query) (entries []client.Entry) {
	for e, err := range log.Read(t.Context(), query) {
		must(t, err)
		entries = append(entries, e)
	}
	return entries
}

// inEachLanguage runs a test for each, side by side.
func inEachLanguage(t *testing.T, test func(t *testing.T, language string)) {
	for _, language := range languages {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(t, language)
		})
	}
}
