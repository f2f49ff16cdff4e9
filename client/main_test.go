package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"go.uber.org/goleak"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// TestMain starts the cluster that the examples use, and afterwards checks that no client left a goroutine behind.
func TestMain(m *testing.M) {
	code, err := runWithCluster(m)
	if err == nil && code == 0 {
		err = goleak.Find()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		code = 1
	}
	os.Exit(code)
}

func runWithCluster(m *testing.M) (int, error) {
	binary, err := localtest.Build()
	if err != nil {
		return 0, err
	}
	dir, err := os.MkdirTemp("", "tideline-examples-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(dir)
	cluster, err := local.Open(local.Options{Dir: dir, Binary: binary, Replicas: 3})
	if err != nil {
		return 0, err
	}
	defer cluster.Close()
	if err := cluster.Start(); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), localtest.Patience)
	defer cancel()
	if _, err := cluster.Settle(ctx); err != nil {
		return 0, err
	}
	addrs = cluster.Addrs()
	return m.Run(), nil
}

var addrs []string

func newClient(t testing.TB, config client.Config) *client.Client {
	log := must(client.New(config))
	t.Cleanup(func() { log.Close() })
	return log
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// wantError also checks that the error is refused or unknown, and not both.
func wantError(t *testing.T, err error, targets ...error) {
	t.Helper()
	if errors.Is(err, client.ErrRefused) == errors.Is(err, client.ErrUnknown) {
		t.Errorf("%v is not exactly one of refused and unknown", err)
	}
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Errorf("got %v, which is not %q", err, target)
		}
	}
}
