package main

// Collections that no erasure asks for, which free only the oldest part of the log.

import (
	"fmt"
	"os/exec"
	"time"

	"tideline/client"
)

const chaffMB = 150

// reclaim twice writes far more than is live and trims it, and waits for the room. The cleaner waits a minute first.
func reclaim(c *cluster) {
	log := c.connect("", 10*time.Second)
	defer log.Close()
	underStore(c, func(c *cluster) {
		for range 2 {
			var receipt client.Receipt
			var err error
			for range chaffMB {
				receipt, err = log.Append(c.clients.writing, client.Record{Stream: "chaff", Value: plainText[:1e6]})
				must(err)
			}
			n := c.ranked()
			before := usedMB(n[0])
			_, err = log.Trim(c.clients.writing, "chaff", receipt.Offset)
			must(err)
			c.during(c.down(c.relay()), func() {
				for began := c.now(); usedMB(n[0]) > before-chaffMB/2 && c.now() < began+150*time.Second; {
					time.Sleep(time.Second)
				}
			})
			c.probe("P178", usedMB(n[0]) <= before-chaffMB/2, "%d MB were trimmed, and node %v went only from %d to %d", chaffMB, n[0], before, usedMB(n[0]))
			c.settle()
			topicFaults(c)
		}
		emptyEach(c)
	})
	lastLooks(c)
}

func usedMB(n *node) (used int) {
	out, _ := exec.Command("du", "-sm", n.data()).Output() // It complains of files that vanish meanwhile.
	_, err := fmt.Sscan(string(out), &used)
	must(err)
	return used
}
