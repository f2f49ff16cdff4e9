//go:build browser

package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/chromedp/chromedp"

	"tideline/client"
	"tideline/internal/server/config"
)

func TestLivePageWarnsBeforeTheDisksFill(t *testing.T) {
	c := startCluster(t)
	p := c.openPage(c.Node(1))
	p.shows("#verdict", "Healthy")
	p.shows(`.replica[data-id="2"] .room`, "^1,000 GB free$")

	must(t, c.Node(2).LeaveRoom(ampleRoom/100))
	p.shows("#verdict", "^Filling up .* The disk of 2 has little room.$")
	p.shows(`.replica[data-id="2"] .state`, `^disk full in \d+ s$`)
	status, err := c.client(client.Config{}).ReplicaStatus(patient(t), 2)
	if err != nil || !status.Room.IsLow || status.Room.FreeBytes != ampleRoom/100 {
		t.Errorf("the status is %+v, %v", status, err)
	}

	for _, node := range c.Nodes() {
		must(t, node.FillDisk(true))
	}
	log := c.client(client.Config{})
	eventually(t, "the disks are full", func() bool {
		_, err := log.Append(patient(t), client.Record{Stream: "crates", Value: make([]byte, 500_000)})
		return err != nil
	})
	p.shows("#verdict", "^Disks full")
}

func TestLivePageOfAnArchiveThatIsGone(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.SegmentSeconds = 1 })
	log := c.client(client.Config{})
	c.fillStream(log, "orders", 1)
	nodes := c.roles()
	p := c.openPage(nodes[4])
	p.shows("#archive", `\d segments, \d+ s behind`)

	archive := c.Node(1).Config.Archive.Dir
	must(t, os.Rename(archive, archive+".away"))
	c.fillStream(log, "orders", 1)
	p.shows("#verdict", "^Not archived .* The archive is stalled: ")

	for _, node := range nodes[:3] {
		node.Kill()
	}
	p.shows("#archive", `\d segments, lag unknown`)
}

func TestLivePageRanksAGroupByWhatItHasNotBegun(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	must(t, log.CreateTopic(patient(t), "orders", 2, nil))
	c.fillStream(log, "orders", 10)
	c.fillStream(log, client.PartitionStream("orders", 1), 500)
	c.fillStream(log, "other", 2)
	c.commitOffset("shipping", "orders", 10)
	for i := range 105 {
		c.commitOffset(fmt.Sprint("a-", i), "other", 1)
	}
	p := c.openPage(c.Node(1))
	p.click("#groups tr:first-child", `^shippingorders0 \+ up to 500$`)
	p.shows("#groups tr", "^orders#1not begunup to 500$")
}

func TestLivePageListsStreamsBehindDeletedOnes(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	var records []client.Record
	for i := range 310 {
		records = append(records, client.Record{Stream: fmt.Sprintf("shipment/%04d", i)})
	}
	_, err := log.Append(patient(t), records...)
	must(t, err)
	for _, record := range records[:300] {
		must(t, log.DeleteStream(patient(t), record.Stream, 1))
	}
	p := c.openPage(c.Node(1))
	must(t, chromedp.Do(p.ctx, chromedp.SendKeys(chromedp.ID("prefix"), "shipment/")))
	p.shows("#streams tr:first-child", "^shipment/0300")
}

func TestLivePageShowsACursorAtAnEntryThatIsGone(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	c.fillStream(log, "orders", 30)
	for name, position := range map[string]uint64{"stuck": 5, "slow": 20} {
		_, err := log.SetCursor(patient(t), name, position)
		must(t, err)
	}
	p := c.openPage(c.Node(1))
	p.shows("#cursors tr", "^stuck525$")
	_, err := log.Trim(patient(t), "orders", 10)
	must(t, err)
	p.shows("#cursors tr", "^stuck5entry gone, 25$")
	p.shows("#cursors tr", "^slow2010$")
}

// The browser's own record of its requests shows their order, however slow the machine is.
func TestLivePageMeasuresItsFirstRateOverAWholePause(t *testing.T) {
	c := startCluster(t)
	p := c.openPage(c.Node(1))
	p.shows("#rate", "^0$")
	pause := evaluate[float64](p, `{
		const [first, second] = performance.getEntriesByName(location.origin + "/live/data/cluster");
		second.startTime - first.responseEnd;
	}`)
	if pause < 450 {
		t.Errorf("the first two overviews were %v ms apart", pause)
	}
}
