//go:build browser

// The tag tests the page in a real browser. It is off so that `go test ./...` needs only Go. `make browser` and `make test`
// set it. See journal/decisions/testing/the-whole-check.md.

package test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"tideline/client"
	"tideline/internal/server/config"
	"tideline/internal/tools/demo"
	"tideline/internal/tools/local"
)

var picture = flag.String("picture", "", "let the plots fill, and save a picture of the page to this file")

// page is a tab of a real browser. Without a browser the test fails.
type page struct {
	t   *testing.T
	ctx context.Context
}

// ampleRoom is what each disk claims to have. The page would rightly warn of the real one, which other tests are filling.
const ampleRoom = 1e12

// openPage also fails the test if a script throws, or if the page asks anybody but a replica for anything.
func (c cluster) openPage(node *local.Node) page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.WindowSize(1280, 1000))
	allocator, release := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, shut := chromedp.NewContext(allocator)
	c.t.Cleanup(release)
	c.t.Cleanup(shut)
	err := chromedp.Listen(ctx, func(event any) {
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			c.t.Errorf("a script threw: %v", event.ExceptionDetails)
		case *network.EventRequestWillBeSent:
			if !strings.HasPrefix(event.Request.URL, "http://127.0.0.1:") {
				c.t.Errorf("the page fetched %s", event.Request.URL)
			}
		}
	})
	if err != nil {
		c.t.Fatalf("this test needs Chrome or Chromium on the PATH: %v", err)
	}
	for _, node := range c.Nodes() {
		must(c.t, node.LeaveRoom(ampleRoom))
	}
	must(c.t, chromedp.Do(ctx, chromedp.Navigate(urlOf(node, "/"))))
	return page{c.t, ctx}
}

// shows waits until something that the selector matches has text that the pattern matches.
func (p page) shows(selector, pattern string) {
	p.t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].some(e => RegExp(%q).test(e.textContent))`, selector, pattern)
	eventually(p.t, fmt.Sprintf("%s shows %q", selector, pattern), func() bool {
		time.Sleep(50 * time.Millisecond)
		shown, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](script))
		return err == nil && shown // It fails while the page moves.
	})
}

func (p page) role(node *local.Node, role string) {
	p.t.Helper()
	p.shows(fmt.Sprintf(`.replica[data-id="%d"] .role`, node.ID()), role)
}

// click finds and clicks in one step, since the page may replace a row at any moment.
func (p page) click(selector, pattern string) {
	p.t.Helper()
	p.shows(selector+":not(:disabled)", pattern)
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].find(e => RegExp(%q).test(e.textContent)).click(), true`, selector, pattern)
	_, err := chromedp.Run(p.ctx, chromedp.Evaluate[bool](script))
	must(p.t, err)
}

func inZones(settings *config.Config) { settings.Zone = fmt.Sprintf("eu-1%c", 'a'+rune(settings.ID%3)) }

func TestLivePageBrowses(t *testing.T) {
	c := startCluster(t, inZones, func(settings *config.Config) { settings.SegmentSeconds = 1 })
	log, markup := c.client(client.Config{}), `<img src=x>`
	var records []client.Record
	for i := range 300 {
		records = append(records, client.Record{Stream: fmt.Sprintf("parcel/%03d", i)}, client.Record{
			Stream: "returns", Key: []byte(markup), Value: []byte(markup), Headers: []client.Header{{Name: markup, Value: []byte{0xff}}},
		})
	}
	_, err := log.Append(patient(t), append(records, client.Record{Stream: markup})...)
	must(t, err)
	_, err = log.SetCursor(patient(t), markup, 100)
	must(t, err)
	c.commitOffset(markup, "returns", 5)
	p := c.openPage(c.Node(1))
	p.shows(`.replica[data-id="2"]`, "zone eu-1c")
	p.shows("#archive", `\d segments, \d+ s behind`)

	p.shows("#streams tr", "^"+markup)
	p.click("#streams-on", "")
	p.click("#streams tr", "^returns300")
	p.shows("#entries tr:first-child", "^599.*returns299")
	p.click("#older", "")
	p.shows("#entries tr:first-child", "returns291")
	must(t, chromedp.Do(p.ctx, chromedp.SendKeys(chromedp.ID("prefix"), "parcel/27")))
	p.shows("#streams tr:first-child", "^parcel/270")

	p.click("#cursors tr", "^"+markup+"100501$")
	p.shows("#entries tr:last-child", "^100.*parcel/050")
	p.click("#groups tr", "^"+markup+"returns295$")
	p.click("#groups tr", "^returnsat 5295$")
	p.click("#entries tr:last-child", "^11.*returns5"+markup)
	p.shows("#entry", "key: "+markup+"\nheader "+markup+`: \(base64\) /w==`+"\n\n"+markup)
	p.shows("main:not(:has(img))", "")
}

func pauseForPicture(pause time.Duration) {
	if *picture != "" {
		time.Sleep(pause)
	}
}

// The page is opened on the leader itself, so killing that takes away the page's own server too.
func TestLivePageThroughALeaderKill(t *testing.T) {
	c := startCluster(t, inZones)
	log, markup := c.client(client.Config{}), `<img src=x>`
	for range 12 {
		_, err := log.Append(patient(t), client.Record{Stream: "returns", Value: []byte(markup)})
		must(t, err)
	}
	c.commitOffset("refunds", "returns", 5)
	first := c.leader()
	p := c.openPage(first)
	p.shows("#verdict", `Healthy.* The next index is 12\.`)
	p.role(first, "leader")
	p.shows("#streams tr", "^returns12")
	p.shows("#groups tr", "^refundsreturns7$")
	p.shows("#entries tr", "^11.*returns11"+markup)

	var traffic sync.WaitGroup
	defer traffic.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 4 {
		traffic.Go(func() { demo.Run(ctx, c.Addrs()) })
	}
	p.shows("#rate", "^[1-9]")
	p.shows("#p99", `\d m?s`)
	pauseForPicture(40 * time.Second)

	first.Kill()
	p.role(first, "unreachable")
	p.shows("#verdict", "Degraded.*4 of 5 count, so 1 more can fail")
	second := c.leader()
	p.role(second, "leader")
	p.shows("#events tr", fmt.Sprintf(`:\d\d%dleading term`, second.ID()))
	p.shows("#rate-plot text.election", "term")
	p.shows("#rate", "^[1-9]")
	p.shows("#entries tr", "shipments")
	if *picture != "" {
		c.commitOffset("billing", "invoices", 200)
		c.commitOffset("tracking", demo.Stream, 1500)
		_, err := log.SetCursor(patient(t), "invoicing", 2000)
		must(t, err)
		p.click("#groups tr", "^billing")
		pauseForPicture(20 * time.Second)
		image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		must(t, err)
		must(t, os.WriteFile(*picture, image, 0o644))
	}

	must(t, first.Wipe())
	c.start(first)
	must(t, first.LeaveRoom(ampleRoom))
	p.shows("#events tr", "this disk was lost and now counts")
	p.shows("#verdict", "Healthy")
	must(t, chromedp.Do(p.ctx, chromedp.SendKeys(chromedp.ID("stream"), "returns")))
	p.shows("#entries tr:first-child", "^11.*returns11")
	for _, node := range c.roles()[:3] {
		node.Kill()
	}
	p.shows("#verdict", "No leader")
}
