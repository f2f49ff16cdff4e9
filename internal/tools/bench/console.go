package bench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"
)

// console tells a person how the run is going: a line a second, and a line for each event.
type console struct {
	mutex    sync.Mutex
	out      io.Writer
	progress func() string
}

func (c *console) say(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fmt.Fprintf(c.out, format+"\n", arguments...)
}

func (c *console) setProgress(describe func() string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progress = describe
}

func (c *console) showProgress(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for last := ""; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		c.mutex.Lock()
		if c.progress != nil {
			if line := c.progress(); line != last {
				last = line
				fmt.Fprintln(c.out, line)
			}
		}
		c.mutex.Unlock()
	}
}

func (r *run) describeLoad() func() string {
	then, before := r.now(), r.appends().Finished()
	return func() string {
		now, saved := r.now(), r.appends().Finished()
		rate := float64(saved-before) / (now - then).Seconds()
		then, before = now, saved
		when := fmt.Sprintf("%.0f of %v s", (now - r.measured.From).Seconds(), r.workload.Seconds)
		if now < r.measured.From {
			when = "warming up"
		} else if now > r.measured.Until {
			when = "finishing"
		}
		return fmt.Sprintf("%12s %9.0f entries/s   append p99 %9v   delivery p99 %9v",
			when, rate, r.appends().RecentP99(), r.liveDeliveries().RecentP99())
	}
}
