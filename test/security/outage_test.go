package security

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

// restartBy runs a replica through a shell, which first does the setup. The channel closes when the replica exits.
func (c *cluster) restartBy(node *local.Node, setup string, complaints io.Writer) (*os.Process, <-chan struct{}) {
	localtest.Must(c.t, node.Stop())
	command := exec.Command("sh", "-c", setup+` && exec "$0" serve --config "$1"`, localtest.Binary(c.t), node.ConfigPath)
	command.Stderr = complaints
	localtest.Must(c.t, command.Start())
	exited := make(chan struct{})
	go func() {
		command.Wait()
		close(exited)
	}()
	c.t.Cleanup(func() {
		command.Process.Kill()
		<-exited
	})
	return command.Process, exited
}

func (c *cluster) awaitEntries(node *local.Node, count int) {
	c.t.Helper()
	c.eventually(fmt.Sprintf("%v has %d entries", node, count), func() bool {
		status, err := node.Status(c.ctx)
		return err == nil && int(status.Entries) == count+c.eventCount()
	})
}

func TestAStalledStandardErrorStopsNothing(t *testing.T) {
	c := startCluster(t)
	collector, stalled, err := os.Pipe()
	localtest.Must(t, err)
	defer collector.Close()
	defer stalled.Close()
	process, exited := c.restartBy(c.Node(1), "{ yes >&2 & sleep 0.2; kill $!; }", stalled)

	c.expect("an append", errorOf(c.as("alice", "").Append(c.ctx, record("a.1", "v"))), nil)
	c.awaitEntries(c.Node(1), 1)
	c.user("remove", "bob")
	c.eventually("it turns a removed user away", func() bool { return c.enter(c.visitsAs("bob")[0]) == nil })
	localtest.Must(t, process.Signal(syscall.SIGTERM))
	select {
	case <-exited:
	case <-c.ctx.Done():
		t.Error("it did not exit")
	}
}

func TestStrangersCannotUseUpAReplicasFiles(t *testing.T) {
	const files = 1024
	c := startCluster(t)
	node := c.Node(1)
	process, exited := c.restartBy(node, fmt.Sprint("ulimit -n ", files), nil)
	c.awaitEntries(node, 0)
	for _, address := range []string{node.Config.Addr, node.Config.Peer, node.Config.Kafka, node.Config.HTTP} {
		for range files / 3 {
			stranger := localtest.Get(net.Dial("tcp", address))(t)
			defer stranger.Close()
		}
	}

	// These need several new segments.
	const appends = 20
	for alice, count := c.as("alice", ""), 0; count < appends; count++ {
		c.expect("an append", errorOf(alice.Append(c.ctx, record("a.1", strings.Repeat("v", 500_000)))), nil)
	}
	if open, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.Pid)); len(open) > files*3/4 {
		t.Errorf("it has %d files open", len(open))
	}
	select {
	case <-exited:
		t.Fatal("it exited")
	default:
		c.awaitEntries(node, appends)
	}
}

func TestRemovingAUserEndsIdleConnectionsAtEveryDoor(t *testing.T) {
	c := startCluster(t)
	var open []io.Reader
	for _, v := range c.visitsAs("bob") {
		c.eventually(v.address+" answers", func() bool {
			connection := c.enter(v)
			if connection != nil {
				open = append(open, connection)
			}
			return connection != nil
		})
	}
	localtest.Must(t, os.Remove(c.Node(1).Config.Security.Key))
	c.user("remove", "bob")
	for door, connection := range open {
		c.expect(fmt.Sprint("door ", door), errorOf(io.ReadAll(connection)), nil) // Or else the test's deadline ends it.
	}
}
