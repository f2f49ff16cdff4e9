//go:build browser

// The tag tests the page in a real browser. It is off so that `go test ./...` needs only Go. `make browser` and `make test`
// set it. See journal/decisions/testing/the-whole-check.md.

package diagram_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"tideline/internal/sim/diagram"
	"tideline/internal/sim/plan"
	"tideline/internal/sim/scenario"
)

// tab is a page in a real browser. The test fails if the page throws, or asks for anything beyond itself.
type tab struct {
	*testing.T
	ctx context.Context
}

func open(t *testing.T, p *plan.Plan) tab {
	var page bytes.Buffer
	file := filepath.Join(t.TempDir(), "run.html")
	if err := diagram.Draw(&page, p, "replay </script> me"); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(file, page.Bytes(), 0o644); err != nil {
		t.Fatal(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.WindowSize(1400, 900))
	ctx, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	ctx, giveUp := context.WithTimeout(ctx, 3*time.Minute) // Some actions would wait for ever.
	t.Cleanup(giveUp)
	err := chromedp.Listen(ctx, func(event any) {
		switch event := event.(type) {
		case *runtime.EventExceptionThrown:
			t.Error("the page threw:", event.ExceptionDetails)
			giveUp()
		case *network.EventRequestWillBeSent:
			if url := event.Request.URL; url != "file://"+file && url != "data:," {
				t.Error("the page asked for", url)
			}
		}
	})
	if err != nil {
		t.Fatal("starting Chromium or Chrome, which this test needs:", err)
	}
	b := tab{t, ctx}
	b.do(chromedp.Navigate("file://"+file), chromedp.WaitReady(chromedp.CSS("body.ready")))
	return b
}

func (b tab) do(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.Fatal(err)
	}
}

func (b tab) expect(condition string) {
	b.Helper()
	if _, err := chromedp.Run(b.ctx, chromedp.Poll[bool](condition, chromedp.WithPollingTimeout(time.Minute))); err != nil {
		b.Fatalf("%s: %v", condition, err)
	}
}

// centreOnSelected returns where the middle of the selected item then is.
func (b tab) centreOnSelected() (x, y float64) {
	at, err := chromedp.Run(b.ctx, chromedp.Evaluate[[2]float64](`{
		centre(view.focus.at);
		paint();
		const [x, y, toX, toY] = stage.ends(view.focus.item), box = element("stage").getBoundingClientRect();
		[box.x + (x + toX) / 2, box.y + (y + toY) / 2];
	}`))
	if err != nil {
		b.Fatal(err)
	}
	return at[0], at[1]
}

func load(t *testing.T, name string) *plan.Plan {
	p, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestAFailureIsExplainedInBrowser(t *testing.T) {
	p := load(t, "unwinnable")
	p.MayLose = false // So the loss is a failure, at the replica that causes it.
	b := open(t, p)
	b.expect(`element("verdict").textContent === "BROKEN" && element("evidence").textContent.includes("rollback")`)
	b.expect(`element("replay").textContent === "replay </script> me"`)
	b.expect(`view.focus === run.broken && element("chain").children.length > 2`)
	b.expect(`run.faults.some(span => span.place === 4 && span.text.startsWith("crash"))`)
	// Replicas 1 and 2 were dead by then, so their part in the causal past ended before they did.
	b.expect(`view.horizon[1].at <= run.states.findLast(span => span.place === 1).from`)
	b.expect(`stage.bright.length > 0 && view.chain.every(event => isInPast(event.item, view.horizon))`)
	b.expect(`stage.pen.getImageData(stage.x(run.end), stage.y(run.broken.place), 1, 1).data.join() === "255,99,105,255"`)
}

func TestAnExcusedLossIsShownAsALossInBrowser(t *testing.T) {
	b := open(t, load(t, "unwinnable"))
	b.expect(`element("verdict").textContent === "ENTRIES LOST" && !element("check").textContent.includes("held")`)
	b.expect(`run.states.filter(state => state.role === "leader").every(state =>
		!run.faults.some(fault => fault.place === state.place && fault.from < state.from && state.from < fault.until))`)
	b.do(chromedp.Click(chromedp.CSS("#ending")))
	b.expect(`(loss => view.from < loss.at && loss.at < view.until)(run.events.find(event => event.kind === "broken")) && view.from > 0`)
}

func TestARunIsExploredInBrowser(t *testing.T) {
	b := open(t, load(t, "power-loss"))
	b.expect(`element("verdict").textContent === "PASSED" && view.from <= 0 && view.until >= run.end`)

	b.do(chromedp.SendKeys(chromedp.CSS("#search"), "VoteResponse\r"))
	b.expect(`view.focus.label === "VoteResponse" && stage.bright.every(item => item.first.label === "VoteResponse")`)

	x, y := b.centreOnSelected()
	b.do(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseWheel, x, y, func(wheel *input.DispatchMouseEventParams) {
		wheel.DeltaX, wheel.DeltaY = 1, -1500 // A zero would be left out, and both are required.
	}))
	b.expect(`stage.until - stage.from < run.end / 100`)

	x, y = b.centreOnSelected()
	b.do(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, x, y))
	b.expect(`!element("tip").hidden && /VoteResponse.*\n.*arrived after/.test(element("tip").textContent)`)

	b.do(chromedp.MouseClickXY(x, y))
	b.expect(`view.focus.kind === "delivered" && element("chain").textContent.includes("VoteRequest")`)
	b.expect(`stage.drawn.some(item => !isInPast(item, view.horizon))`)

	b.do(chromedp.Click(chromedp.CSS("input[name=votes]")))
	b.expect(`stage.drawn.every(item => item.family !== "votes")`)
}
