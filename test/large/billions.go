package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"tideline/client"
	"tideline/internal/server/config"
)

var tiny = series{"tiny", 8, 50_000}

// billions passes 2^31 and 2^32, in the log's indexes and in one stream's offsets. A reader checks every entry as it comes.
func billions(ctx context.Context, dir string) error {
	c, err := open(dir, func(settings *config.Config) {
		settings.Archive, settings.DeleteOld, settings.RetainMB = config.Archive{}, true, 512
	})
	if err != nil {
		return err
	}
	defer c.close()
	if err := c.Start(); err != nil {
		return err
	}
	// The last entries that are kept lie on both sides of each mark.
	const beyond = 5_000_000
	for _, goal := range []uint64{1<<31 + beyond, 1<<32 + beyond, *entries} {
		goal = min(goal, *entries)
		err := c.step(fmt.Sprintf("%d entries", goal), func() error {
			_, err := c.beside(ctx, []series{trickle}, time.Second, func(ctx context.Context) error { return c.count(ctx, goal) })
			if err != nil {
				return err
			}
			leader, followers, err := c.roles(ctx)
			if err != nil {
				return err
			}
			// An emptied replica gets those numbers in a snapshot, and the others from their checkpoints.
			return errors.Join(restart(ctx, leader), followers[0].Wipe(), followers[0].Start(), await(ctx, followers[0], isWhole),
				c.sample(ctx, []series{tiny}, min(1, 2*beyond/float64(goal)), 20, c.Nodes()...))
		})
		if err != nil {
			return err
		}
	}
	return tiny.checkGone(ctx, c.log)
}

// count keeps the writer near enough to the reader that retention cannot pass that.
func (c *cluster) count(ctx context.Context, goal uint64) error {
	const lead = 10_000_000
	first, err := tiny.end(ctx, c.log)
	if err != nil || first >= goal {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var read atomic.Uint64
	read.Store(first)
	go func() {
		told := time.Now()
		err := tiny.write(ctx, c.log, func(next uint64) bool {
			for next > read.Load()+lead && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			if time.Since(told) > time.Minute {
				told = time.Now()
				log.Printf("%d entries", next)
			}
			return next < goal
		})
		if err != nil {
			fail(err)
		}
	}()
	var leastIndex uint64
	err = tiny.check(ctx, c.log, 0, first, goal, func(entry *client.Entry) {
		if entry.Index < max(leastIndex, entry.Offset) {
			fail(fmt.Errorf("offset %d has index %d, though the next was to be at least %d", entry.Offset, entry.Index, leastIndex))
		}
		if leastIndex = entry.Index + 1; entry.Offset%tiny.perAppend == 0 {
			read.Store(entry.Offset)
		}
	})
	return errors.Join(err, context.Cause(ctx))
}
