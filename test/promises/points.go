package main

// Restore points. While the archive is trimmed, it must be enough for a restore at every instant, and not only at a round's end.

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tideline/client"
)

// whileRehearsing rehearses a restore every few seconds, from what a power cut would have left of the archive's disk at that instant.
func whileRehearsing(play func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		config := strings.Replace(contents(c.replicas()[0].config()), absolute("archive"), absolute("instant/archive"), 1)
		must(os.WriteFile("setup/instant.toml", []byte(config), 0o600))
		stop, ended := make(chan struct{}), make(chan string, 1)
		go func() { why, _ := attempt(func() { rehearse(c, stop) }); ended <- why }()
		func() { defer close(stop); play(c) }()
		if why := <-ended; why != "" {
			panic(unstaged(why))
		}
	}
}

func rehearse(c *cluster, stop chan struct{}) {
	most, trimmed := 0, 0
	for id := c.id; ; {
		select {
		case <-stop:
			if trimmed == 0 {
				panic(unstaged("no restore was rehearsed from a trimmed archive"))
			}
			return
		case <-time.After(2 * time.Second):
		}
		image := c.store.name()
		c.store.say("cut", c.store.current, image, c.random.Uint64())
		if c.id == id && slices.ContainsFunc(c.replicas(), (*node).running) { // Otherwise the round may have taken an object away.
			c.store.check(image)
			sh("mkdir -p instant; mount -o loop %s/%d instant; rm -f instant.seed", c.store.device, image)
			out, code := c.command(time.Minute, "", "restore", "--config", "setup/instant.toml", "--read-archive", "--rehearsal", "--seed", "instant.seed")
			kept, objects := 0, objectsIn("instant/archive/"+id)
			if count := regexp.MustCompile(`first (\d+) entries`).FindStringSubmatch(out); count != nil && code == 0 {
				kept, _ = strconv.Atoi(count[1])
			}
			isTrimmed := len(objects) > 0 && objects[0] != "" && most > 0
			if c.note("a rehearsal kept %d entries, from segment %v on", kept, objects[:min(1, len(objects))]); isTrimmed {
				trimmed++
			}
			if most > 0 {
				c.probe("P182", kept >= most, "a restore would have kept %d entries, and later exited with %d: %s", most, code, out)
			}
			most = max(most, kept)
			sh("umount instant")
		}
		c.store.say("drop", image)
	}
}

// fullArchive gives a retention to an archive that has no room left, and fails its leader while that trims it.
func fullArchive(c *cluster) {
	c.kill(c.relay())
	var saved sync.Map
	log := c.connect("", 10*time.Second)
	defer log.Close()
	write := func(megabytes int) {
		count(megabytes<<20/expiringBytes, 8, func(id int) bool {
			receipt, err := log.Append(context.Background(), client.Record{Stream: "bulk", Value: legValue(id, 0, expiringBytes)})
			if err == nil {
				saved.Store(int64(receipt.Index), id)
			}
			return err == nil
		})
	}
	catchesUp := func() bool {
		c.sleep(5, 5)
		return c.await(time.Minute, c.replicas(), func(_ *node, s *status) bool { return s.Archive.Lag == 0 })
	}
	if write(2 * keptMB); !catchesUp() {
		panic(unstaged("the archive lags"))
	}
	c.fault("full archive")
	c.store.fill()
	write(6)
	settings := fmt.Sprintf("%s\narchive_retain_mb = %d", c.plan.settings, keptMB)
	for _, n := range c.replicas() {
		c.restart(n, settings)
	}
	for range 3 {
		c.short()
		c.during(c.down(c.ranked()[0]), nothing)
	}
	c.settle(c.replicas()...)
	end, err := log.End(context.Background())
	must(err)
	if !c.probe("P191", catchesUp() && c.objects(c.id)[0] != "", "a full archive with a retention still lags, and has %d segments", len(c.objects(c.id))) {
		return
	}
	c.kept(c.shuffled()[0], &saved)
	c.powerOff(c.replicas()...)
	restoreAfterUploads(c, int64(end.Index), settings, &saved)
}
