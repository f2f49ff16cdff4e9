//go:build browser

package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"tideline/client"
)

func (c cluster) fillStream(log *client.Client, stream string, count int) {
	var records []client.Record
	for i := range count {
		records = append(records, client.Record{Stream: stream, Value: fmt.Append(nil, "line-", i)})
	}
	_, err := log.Append(patient(c.t), records...)
	must(c.t, err)
}

func evaluate[T any](p page, script string) T {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](script))
	must(p.t, err)
	return value
}

func TestLivePageAfterRemovals(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	c.fillStream(log, "trimmed", 30)
	c.fillStream(log, "erased", 30)
	_, err := log.Trim(patient(t), "trimmed", 25)
	must(t, err)
	p := c.openPage(c.Node(1))
	p.click("#streams tr", "^trimmed50?$")
	p.shows("#entries tr:last-child", "trimmed25line-25$")
	p.shows("#older:disabled", "")

	p.click("#streams tr", "^erased")
	p.click("#entries tr", "erased29line-29$")
	p.shows("#entry", "line-29")
	_, _, err = log.Erase(patient(t), client.Erasure{Name: "erased", From: 20})
	must(t, err)
	p.shows("#entry", "^The entry at index 59 has been removed.$")
	p.shows("#entries tr:first-child", "line-19$")
	p.shows("#entries tr:last-child", "line-12$")
	p.click("#older", "")
	p.shows("#entries tr:first-child", "line-11$")
}

func TestLivePageOfATopicWithPartitions(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	must(t, log.CreateTopic(patient(t), "orders", 3, nil))
	c.fillStream(log, "orders", 5)
	c.fillStream(log, client.PartitionStream("orders", 2), 7)
	c.fillStream(log, "other", 100)
	c.commitOffset("billing", "orders", 5)
	p := c.openPage(c.Node(1))
	p.shows("#groups tr", `^billingorders0 \+ up to 7$`)
	must(t, chromedp.Do(p.ctx, chromedp.SendKeys(chromedp.ID("stream"), "orders")))
	p.shows("#scope", "^all 3 partitions$")
	p.shows("#entries tr:first-child", "orders#26line-6$")
	p.shows("#entries tr:last-child", "orders4line-4$")
	p.click("#streams tr", "^orders5")
	p.shows("#scope", "^partition 0 of 3$")
	p.shows("#entries tr:first-child", "orders4line-4$")

	must(t, log.DeleteTopic(patient(t), "orders"))
	p.shows("#groups tr", `^billing\?$|^None`)
	must(t, log.CreateTopic(patient(t), "orders", 3, nil))
	c.fillStream(log, "orders", 1)
	p.shows("#streams tr", "^orders10$")
}

func TestLivePageShowsBytesWithoutALeader(t *testing.T) {
	c := startCluster(t)
	_, err := c.client(client.Config{}).Append(patient(t), client.Record{Stream: "numbers", Value: []byte("\x00\x00\n*")})
	must(t, err)
	nodes := c.roles()
	p := c.openPage(nodes[4])
	p.shows("#streams tr", "^numbers1")
	for _, node := range nodes[:3] {
		node.Kill()
	}
	p.shows("#verdict", "No leader")
	p.click("#streams tr", "^numbers1")
	p.shows("#unit", "offset")
	evaluate[bool](p, `document.getElementById("entries").replaceChildren(), true`)
	p.click("#entries tr", `numbers0\\x00\\x00\\x0a\*$`)
	p.shows("#entry", `\\x00\\x00\\x0a\*$`)
}

func TestLivePageKeepsFocusAndClicksThroughARefresh(t *testing.T) {
	c := startCluster(t)
	log := c.client(client.Config{})
	c.fillStream(log, "busy", 10)
	p := c.openPage(c.Node(1))
	p.shows("#streams tr", "^busy10")
	evaluate[bool](p, `document.querySelector("#streams tr").focus(), true`)
	c.fillStream(log, "busy", 10)
	p.shows("#streams tr", "^busy20")
	if !evaluate[bool](p, `document.activeElement.matches("#streams tr")`) {
		t.Error("the refresh took the focus away")
	}

	p.shows("#entries tr:first-child", "^19")
	at := evaluate[[2]float64](p, `{
		const row = document.querySelector("#entries tr");
		row.scrollIntoView();
		const box = row.getBoundingClientRect();
		[box.x + 20, box.y + box.height / 2];
	}`)
	button := func(kind input.DispatchMouseEventType) {
		must(t, chromedp.Do(p.ctx, chromedp.MouseEvent(kind, at[0], at[1], chromedp.ButtonLeft, chromedp.ClickCount(1))))
	}
	button(input.DispatchMouseEventTypeMousePressed)
	c.fillStream(log, "busy", 10)
	p.shows("#streams tr", "^busy300$") // Two refreshes of the streams take longer than one of the entries.
	button(input.DispatchMouseEventTypeMouseReleased)
	p.shows("#entry", "^index 19,")
}

func TestLivePageBlamesNobodyElseForAPause(t *testing.T) {
	c := startCluster(t)
	log, nodes := c.client(client.Config{}), c.roles()
	p := c.openPage(nodes[0])
	for _, follower := range nodes[1:] {
		p.shows("#verdict", "Healthy")
		follower.Pause()
		for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			c.fillStream(log, "busy", 10)
		}
		follower.Resume()
	}
	p.shows("#verdict", "Healthy")
	events := evaluate[string](p, `document.getElementById("events").innerText`)
	if strings.Contains(events, "no replica in touch") || strings.Contains(events, "which saves writes") {
		t.Error("the events are", events)
	}
}
