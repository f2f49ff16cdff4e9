package test

import (
	"context"
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// cluster is five running replicas, with methods that fail the test instead of returning errors.
type cluster struct {
	*local.Cluster
	t *testing.T
}

// startCluster runs the test in parallel with others. Segments are small, so that even a short test crosses some.
func startCluster(t *testing.T, changes ...func(*config.Config)) cluster {
	t.Parallel()
	return cluster{localtest.Start(t, local.Options{Configure: func(settings *config.Config) {
		settings.SegmentMB = 2
		for _, change := range changes {
			change(settings)
		}
	}}), t}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patient is the context for a wait that has no promised deadline.
func patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for ctx := patient(t); !holds(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// leader waits until every reachable replica is proven and follows one leader.
func (c cluster) leader() *local.Node {
	c.t.Helper()
	leader, err := c.Settle(patient(c.t))
	must(c.t, err)
	return leader
}

// roles settles as leader does, and lists the reachable replicas with the leader first.
func (c cluster) roles() []*local.Node {
	c.t.Helper()
	leader := c.leader()
	followers := slices.DeleteFunc(c.Nodes(), func(node *local.Node) bool { return node == leader || !node.Reachable() })
	return append([]*local.Node{leader}, followers...)
}

func (c cluster) client(settings client.Config) *client.Client {
	c.t.Helper()
	if settings.Addrs == nil {
		settings.Addrs = c.Addrs()
	}
	log, err := client.New(settings)
	must(c.t, err)
	c.t.Cleanup(func() { log.Close() })
	return log
}

// outcome is how a run of the program ended.
type outcome struct {
	t           *testing.T
	code        int
	out, errors string
}

// run runs the program to its end.
func run(t *testing.T, input string, arguments ...string) outcome {
	t.Helper()
	binary := localtest.Binary(t)
	command := exec.CommandContext(patient(t), binary, arguments...)
	var out, complaints strings.Builder
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &out, &complaints
	if err := command.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatal(err)
	}
	return outcome{t, command.ProcessState.ExitCode(), out.String(), complaints.String()}
}

// done requires success, and returns the output.
func (o outcome) done() string {
	o.t.Helper()
	o.fails(0)
	return o.out
}

// fails requires an exit code, and a complaint with all of these phrases.
func (o outcome) fails(code int, phrases ...string) {
	o.t.Helper()
	missing := slices.ContainsFunc(phrases, func(phrase string) bool { return !strings.Contains(o.errors, phrase) })
	if o.code != code || missing {
		o.t.Fatalf("want exit code %d and %q, got %d and:\n%.4000s%s", code, phrases, o.code, o.out, o.errors)
	}
}
