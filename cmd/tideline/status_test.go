package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestStatusShowsEveryNamedStandbyAfterADisaster(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1, Relays: 2})
	shellFor(t, cluster).prints("one\n", "append --stream s", "0\n")
	var addrs []string
	for _, relay := range cluster.Relays() {
		addrs = append(addrs, relay.Config.Addr)
		shell{t, relay.Config.Addr}.prints("", fmt.Sprintf("read --linearizable --node %d", relay.ID()), "one\n")
	}
	cluster.Kill()
	for _, relay := range cluster.Relays() {
		localtest.Must(t, relay.Start())
	}
	// Each has a second to answer, which a busy machine can miss.
	for deadline := time.Now().Add(localtest.Patience); ; {
		_, roles := shell{t, strings.Join(addrs, ",")}.roles()
		if roles[1001] == "relay" && roles[1002] == "relay" {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the roles are %v", roles)
		}
	}
}

func TestStatusJudgesNoDiskOfANodeThatKeepsNoLog(t *testing.T) {
	var status client.Status
	for _, id := range []int{1001, 9001, 100001} {
		report := &client.ReplicaStatus{Role: "relay", Standing: "lost", Term: 7}
		status.Nodes = append(status.Nodes, client.Node{Member: client.Member{ID: id}, Status: report})
	}
	var printed strings.Builder
	localtest.Must(t, printStatus(&printed, status))
	for _, row := range []string{`1001 +relay +lost +7 +0 `, `9001 +relay +- +7 +- `, `100001 +relay +- +7 +- `} {
		if !regexp.MustCompile("\n" + row).MatchString(printed.String()) {
			t.Errorf("no row matches %q in:\n%s", row, &printed)
		}
	}
}
