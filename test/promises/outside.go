package main

// Recording a cluster that runs elsewhere, such as on separate machines. Whoever runs it causes the faults, and lists them.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tideline/client"
)

// longestRecording leaves the readers time to catch up within the limit of every load.
const longestRecording = loadLimit - 2*time.Minute

// entrance is how to reach a cluster.
type entrance struct {
	addrs                   []string
	authority, user, secret string
}

// recordAll writes a history of the cluster at --addr, or of each in this machine's share of a fleet.
func recordAll() error {
	if options.duration > longestRecording {
		return fmt.Errorf("--duration is at most %v", longestRecording)
	}
	addrs := map[string][]string{}
	if options.addr != "" {
		addrs["cluster"] = strings.Split(options.addr, ",")
	} else {
		for _, s := range layFleet() {
			if s.number%options.shares == options.share {
				addrs[s.String()] = s.addrs()
			}
		}
	}
	must(os.MkdirAll(options.out, 0o755))
	return forEach(addrs, func(name string, addrs []string) error {
		way := entrance{addrs, os.Getenv("TIDELINE_CA"), os.Getenv("TIDELINE_USER"), os.Getenv("TIDELINE_PASSWORD")}
		why, recorded := attempt(func() {
			recordOutside(name, os.Getenv("TIDELINE"), way, func() { time.Sleep(options.duration) }).save(filepath.Join(options.out, name))
		})
		if !recorded {
			return errors.New(why)
		}
		return nil
	})
}

// recordOutside runs every round's clients against a new cluster of five, for as long as meanwhile takes.
func recordOutside(name, program string, way entrance, meanwhile func()) *History {
	c := newCluster(&round{name: name, outside: true})
	if c.program = program; way.authority != "" {
		c.tls, c.authority, c.user, c.secret = &tls.Config{RootCAs: x509.NewCertPool()}, way.authority, way.user, way.secret
		c.tls.RootCAs.AppendCertsFromPEM([]byte(contents(way.authority)))
	}
	c.Hosts = map[int]string{}
	for _, found := range c.discover(way.addrs) {
		n := &node{id: found.ID, doors: found.Member, exited: make(chan struct{})}
		n.ip, _, _ = net.SplitHostPort(found.Addr)
		n.gone, n.retire = context.WithCancel(context.Background())
		defer n.retire()
		c.nodes, c.Hosts[n.id] = append(c.nodes, n), n.ip
		go c.watch(n)
	}
	c.startLoad()
	meanwhile()
	c.clients.conclude()
	c.mu.Lock() // For good: nothing more is recorded.
	return c.History
}

func (c *cluster) discover(addrs []string) []client.Node {
	log, err := client.New(client.Config{Addrs: addrs, TLS: c.tls, User: c.user, Password: c.secret, TrustRelays: true})
	must(err)
	defer log.Close()
	for ; c.now() < time.Minute; time.Sleep(200 * time.Millisecond) {
		var status client.Status
		if status, err = log.Status(context.Background()); err == nil && status.Leader != 0 {
			return slices.DeleteFunc(status.Nodes, func(n client.Node) bool { return n.Kafka == "" || n.HTTP == "" })
		}
	}
	panic(unstaged(fmt.Sprintf("no leader at %v after a minute: %v", addrs, err)))
}
