package config

import (
	"strings"
	"testing"

	"tideline/internal/core/wire"
)

func withListener(listener Listener) Config {
	c := Default()
	c.Cluster, c.DataDir, c.Member = 1, "data", Member{ID: 1, Addr: "localhost:1", Peer: "localhost:2", Kafka: "localhost:3"}
	c.Members, c.Listeners = []Member{c.Member, {ID: 2, Addr: "localhost:4", Peer: "localhost:5"}}, []Listener{listener}
	return c
}

func TestAListenerGivesEachNodeAnAddress(t *testing.T) {
	port := &Port{Advertise: "kafka-{id}.example:{9090+id}", Nodes: map[string]string{"2": "other:1", "1002": "relay:1"}, Bind: "localhost:9094"}
	c := withListener(Listener{Name: "outside", Kafka: port})
	if err := c.Check(); err != nil || c.Binding(port) != "localhost:9094" {
		t.Errorf("it binds %s: %v", c.Binding(port), err)
	}
	edge := withListener(Listener{Name: "outside", Kafka: &Port{Advertise: "kafka:{9090+id}", Bind: "localhost:{9090+id}"}})
	edge.ID = 100_001
	if err := edge.checkListeners(); err != nil {
		t.Errorf("a node that is not on the listener got %v", err)
	}
	for id, want := range map[wire.NodeID]string{1: "kafka-1.example:9091", 2: "other:1", 7: "kafka-7.example:9097", 1001: "", 1002: "relay:1"} {
		if got := port.Of(id); got != want {
			t.Errorf("node %d is at %q, want %q", id, got, want)
		}
	}
}

func TestABadListenerIsRefusedByName(t *testing.T) {
	good := &Port{Advertise: "localhost:{9090+id}"}
	for want, listener := range map[string]Listener{
		"needs a name":         {Kafka: good},
		"at least one":         {Name: "x"},
		"login is":             {Name: "x", Kafka: good, Login: "ssl"},
		"needs [security]":     {Name: "x", Kafka: good, Login: ByCertificate},
		"nodes 1 and 2":        {Name: "x", Kafka: &Port{Advertise: "localhost:9094"}},
		"for node 2":           {Name: "x", Kafka: &Port{Nodes: map[string]string{"1": "localhost:9094"}}},
		"only {id}":            {Name: "x", Kafka: &Port{Advertise: "{node}:{9090+id}"}},
		"are nodes' IDs":       {Name: "x", Kafka: &Port{Advertise: good.Advertise, Nodes: map[string]string{"one": "a:1"}}},
		"kafka.bind":           {Name: "x", Kafka: &Port{Advertise: good.Advertise, Bind: "localhost"}},
		"as the key peer does": {Name: "x", Kafka: &Port{Advertise: good.Advertise, Bind: "localhost:2"}},
		"as http of listener":  {Name: "x", Kafka: good, HTTP: good},
		"beyond loopback":      {Name: "x", Kafka: &Port{Advertise: good.Advertise, Bind: ":9094"}},
	} {
		if err := withListener(listener).Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
