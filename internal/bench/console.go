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
		switch {
		case now < r.measured.From:
			return fmt.Sprintf("warming up %9.0f entries/s", rate)
		case now > r.measured.Until:
			return "waiting for the last answers and deliveries"
		}
		leader, _ := r.watch.latest().leader()
		return fmt.Sprintf("%3.0f of %v s %9.0f entries/s   append p99 %9v   delivery p99 %9v   leader %d",
			(now - r.measured.From).Seconds(), r.workload.Seconds, rate, r.appends().Between(now-time.Second, now).P99,
			r.liveDeliveries().Between(now-time.Second, now).P99, leader)
	}
}
