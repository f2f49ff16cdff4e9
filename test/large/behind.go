package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

// behind cuts a follower off under load. As it returns two others are killed, so that no append is saved without it.
func behind(ctx context.Context, dir string) error {
	const longestPause = 5 * time.Second
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	c, err := open(dir, func(settings *config.Config) { settings.RetainMB = 1000 })
	if err != nil {
		return err
	}
	defer c.close()
	if err := c.Start(); err != nil {
		return err
	}
	small := numbered(8, series{"small", 24, 1000})
	leader, followers, err := c.roles(ctx)
	if err != nil {
		return err
	}
	away := followers[0]
	longest, err := c.beside(ctx, small, 0, func(ctx context.Context) error {
		var end wire.Index
		passes := func(more uint64) func(*wire.Status) bool {
			goal := end + wire.Index(more)
			return func(status *wire.Status) bool { end = status.Entries; return end >= goal }
		}
		if err := errors.Join(await(ctx, away, passes(*lag/100)), away.Isolate(), await(ctx, leader, passes(0))); err != nil {
			return err
		}
		if err := await(ctx, leader, passes(*lag)); err != nil {
			return err
		}
		followers[1].Kill()
		followers[2].Kill()
		began := time.Now()
		if err := errors.Join(away.Heal(), await(ctx, away, passes(0))); err != nil {
			return err
		}
		level := since(began)
		err := await(ctx, away, isWhole)
		log.Printf("%v was %d entries behind, level after %v, and whole after %v", away, *lag, level, since(began))
		return err
	})
	if log.Printf("the longest append took %v", longest); err == nil && longest > longestPause {
		err = fmt.Errorf("that is over %v", longestPause)
	}
	if err != nil {
		return err
	}
	return together(ctx, small, func(ctx context.Context, s series) error {
		end, err := s.end(ctx, c.log)
		return errors.Join(err, s.check(ctx, c.log, int(away.ID()), 0, end, func(*client.Entry) {}))
	})
}
