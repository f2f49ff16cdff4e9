package main

// Older rounds again, while the whole log is collected over and over. An erasure of a key that nobody has used removes nothing,
// and yet has every entry copied and every segment deleted. So the same judges must find the same answers.

import (
	"context"
	"slices"
	"strings"
	"time"

	"tideline/client"
)

var collectedRounds = strings.Fields("mix-default power-default disks members catchup retention restore edges standby topics bank cursors shipments pieces")

func withCollections(rounds []*round) []*round {
	for _, r := range rounds {
		if slices.Contains(collectedRounds, r.name) {
			copied := *r
			copied.name, copied.about = strings.TrimSuffix(r.name, twinSuffix)+"-collected", r.name+" while the log is collected again and again"
			copied.collected = true
			rounds = append(rounds, &copied)
		}
	}
	return rounds
}

// collectForEver ends with the round's process. A cluster that is founded from a seed refuses it.
func collectForEver(c *cluster) {
	log := c.connect("", 3*time.Second)
	for ; ; time.Sleep(2 * time.Second) {
		if _, _, err := log.Erase(context.Background(), client.Erasure{Name: "c1", Key: []byte("nobody")}); err == nil {
			c.fault("erasure of nothing")
		}
	}
}
