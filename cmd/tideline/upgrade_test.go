package main

import (
	"strings"
	"testing"

	"tideline/client"
)

func TestTheStatusSaysHowFarAnUpgradeHasGone(t *testing.T) {
	for want, formats := range map[string]struct{ cluster, second int }{
		"old release still runs on [2]. Any node can go back":       {7, 7},
		"run 'tideline upgrade finalize'":                           {7, 8},
		"has been finalized, but the old release still runs on [2]": {8, 7},
	} {
		var output strings.Builder
		printUpgrade(&output, client.Status{Nodes: []client.Node{
			{Member: client.Member{ID: 1}, Status: &client.ReplicaStatus{Format: formats.cluster, NewestFormat: 8}},
			{Member: client.Member{ID: 2}, Status: &client.ReplicaStatus{Format: 7, NewestFormat: formats.second}},
		}})
		if !strings.Contains(output.String(), want) {
			t.Errorf("%q lacks %q", &output, want)
		}
	}
}
