// Package clienttest runs a Tideline cluster inside a test's own process. The replicas are the real ones: they keep their
// logs in the test's temporary directory, and serve Go, Kafka and HTTP clients on loopback.
//
//	func TestBilling(t *testing.T) {
//		cluster := clienttest.Start(t, 3)
//		log := cluster.Client()
//		...
//		cluster.Stop(cluster.Leader())
//	}
package clienttest

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
	"tideline/internal/server/host"
	"tideline/internal/server/mark"
	"tideline/internal/tools/local"
)

// timeout only ends a test that hangs.
const timeout = time.Minute

// Cluster is replicas with IDs from 1. Call its methods from the test's goroutine, since they fail the test on an error.
type Cluster struct {
	// The replicas' addresses, as host:port, in the order of their IDs.
	Addrs, KafkaAddrs, HTTPAddrs []string

	t        testing.TB
	replicas []*replica
	observer *client.Client
}

type replica struct {
	settings config.Config
	stop     func() error // Nil while it is stopped.
}

// Start founds a cluster of so many replicas, and returns once a leader has admitted them all. One is quickest; three survive the loss of one.
// It is stopped and deleted when the test ends. The replicas' warnings go to the test's log.
func Start(t testing.TB, replicas int) *Cluster {
	t.Helper()
	if replicas < 1 || replicas > wire.MaxMembers {
		t.Fatalf("clienttest: a cluster has from 1 to %d replicas, not %d", wire.MaxMembers, replicas)
	}
	c := &Cluster{t: t}
	ports, err := local.ReservePorts()
	c.check(err)
	t.Cleanup(ports.Release)

	common, dir := config.Default(), t.TempDir()
	common.Cluster, common.SegmentMB, common.Testing.InProcess = config.NewClusterID(), 16, true
	for id := range wire.NodeID(replicas) {
		common.Members = append(common.Members, ports.Member(id+1))
	}
	for _, member := range common.Members {
		settings := common
		settings.Member, settings.DataDir = member, filepath.Join(dir, fmt.Sprint("node-", member.ID))
		settings.AnchorFile = settings.DataDir + ".anchor"
		c.check(host.Found(settings))
		c.replicas = append(c.replicas, &replica{settings: settings})
		c.Addrs = append(c.Addrs, member.Addr)
		c.KafkaAddrs = append(c.KafkaAddrs, member.Kafka)
		c.HTTPAddrs = append(c.HTTPAddrs, member.HTTP)
	}
	t.Cleanup(c.close)
	for id := range replicas {
		c.Restart(id + 1)
	}
	c.observer = c.Client()
	// Until then the cluster would wait for any founder that the test stopped.
	c.await("admission of every replica", func(nodes []client.Node, _ int) bool {
		return len(nodes) == replicas && !slices.ContainsFunc(nodes, func(node client.Node) bool {
			return node.Status == nil || node.Status.Standing != "proven"
		})
	})
	c.Leader()
	return c
}

// Client returns a new client with the default settings. It is closed when the test ends.
func (c *Cluster) Client() *client.Client {
	c.t.Helper()
	log, err := client.New(client.Config{Addrs: c.Addrs})
	c.check(err)
	c.t.Cleanup(func() { log.Close() })
	return log
}

// Leader waits until a running replica leads, and returns its ID.
func (c *Cluster) Leader() (id int) {
	c.t.Helper()
	c.await("leader", func(nodes []client.Node, leader int) bool {
		id = leader
		return slices.ContainsFunc(nodes, func(node client.Node) bool {
			return node.ID == leader && node.Status != nil && node.Status.Role == "leader"
		})
	})
	return id
}

func (c *Cluster) await(what string, holds func(nodes []client.Node, leader int) bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if status, _ := c.observer.Status(ctx); holds(status.Nodes, status.Leader) {
			return
		}
	}
	c.t.Fatalf("clienttest: no %s after %v", what, timeout)
}

// Stop shuts a replica down as SIGTERM does, if it is running. Its data stays.
func (c *Cluster) Stop(id int) {
	c.t.Helper()
	if r := c.replica(id); r.stop != nil {
		err := r.stop()
		if r.stop = nil; err != nil {
			c.t.Errorf("clienttest: replica %d: %v", id, err)
		}
	}
}

// Restart stops a replica if it is running, and starts it again. It does not wait for it to catch up.
func (c *Cluster) Restart(id int) {
	c.t.Helper()
	c.Stop(id)
	r := c.replica(id)
	ctx, cancel := context.WithCancel(context.Background())
	log, halt := newTestLog(c.t), make(chan error, 1)
	go func() { halt <- host.Serve(ctx, r.settings, slog.New(log.handler()).With("replica", id)) }()
	r.stop = func() error {
		defer log.close()
		cancel()
		return <-halt
	}
}

func (c *Cluster) replica(id int) *replica {
	c.t.Helper()
	if id < 1 || id > len(c.replicas) {
		c.t.Fatalf("clienttest: there is no replica %d", id)
	}
	return c.replicas[id-1]
}

func (c *Cluster) close() {
	for i, r := range c.replicas {
		c.Stop(i + 1)
		if _, err := mark.DefaultPlaces.Drop(r.settings); err != nil {
			c.t.Log("clienttest:", err)
		}
	}
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal("clienttest:", err)
	}
}
