package main

import (
	"strings"
	"testing"

	"tideline/client"
)

func TestStatusMarksANodeWhoseUsersDiffer(t *testing.T) {
	cluster := client.Status{Leader: 2}
	for i, digest := range []uint32{7, 8, 8} {
		cluster.Nodes = append(cluster.Nodes, client.Node{Member: client.Member{ID: i + 1}, Status: &client.ReplicaStatus{UsersDigest: digest}})
	}
	for _, node := range cluster.Nodes {
		if notes := notesOn(node, cluster); strings.Contains(notes, "users differ") != (node.ID == 1) {
			t.Errorf("node %d has the notes %q", node.ID, notes)
		}
	}
}
