package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"tideline/client"
)

// follow holds the live log to each producer's order, with nothing lost, repeated or altered. No read afterwards could, since most of it is gone by then.
func (t *trial) follow(ctx context.Context) error {
	var next [producers]uint64
	for entry, err := range t.log.Read(ctx, client.Query{From: client.AtIndex(0), Follow: true, OnRemoved: func(client.Removal) {}}) {
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("following the log: %w", err)
		} else if entry.Stream == customers {
			continue
		}
		got, err := stampOf(entry)
		if err != nil {
			return err
		} else if got.sequence != next[got.producer] {
			return fmt.Errorf("index %d is append %d of producer %d, whose next was %d", entry.Index, got.sequence, got.producer, next[got.producer])
		}
		next[got.producer]++
		t.delivered.Add(got.at(entry.Index))
	}
	return nil
}

// audit follows the load. Each replica must have every key's last value, and all that the topic with retention was promised.
func (t *trial) audit(ctx context.Context) error {
	for deadline := time.Now().Add(time.Minute); t.delivered.Load() != t.acknowledged.Load(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) || ctx.Err() != nil {
			return errors.New("the entries that were read are not those that were acknowledged")
		}
	}
	want := map[string]stamp{}
	for _, p := range t.producers {
		maps.Copy(want, p.latest)
	}
	var err error
	for _, node := range t.Nodes() {
		err = errors.Join(err, t.auditCompacted(ctx, int(node.ID()), want), t.auditCustomers(ctx, int(node.ID())))
		err = errors.Join(err, t.searchForErased(node.Config.DataDir))
	}
	return errors.Join(err, t.searchForErased(t.store.Objects()))
}

func (t *trial) auditCompacted(ctx context.Context, node int, want map[string]stamp) error {
	got := map[string]stamp{}
	for entry, err := range t.log.Read(ctx, client.Query{Topics: []string{compacted}, Node: node, Linearizable: true}) {
		if err == nil {
			got[string(entry.Key)], err = stampOf(entry)
		}
		if err != nil {
			return fmt.Errorf("reading %s at %d: %w", compacted, node, err)
		}
	}
	if !maps.Equal(got, want) {
		return fmt.Errorf("replica %d has %d keys of %d, or not their last values", node, len(got), len(want))
	}
	return nil
}

// auditExpiring counts the records that were still young when the read ended.
func (t *trial) auditExpiring(ctx context.Context) error {
	var got [producers]int
	for entry, err := range t.log.Read(ctx, client.Query{Topics: []string{expiring}, Linearizable: true, OnRemoved: func(client.Removal) {}}) {
		var own stamp
		if err == nil {
			own, err = stampOf(entry)
		}
		if err != nil {
			return fmt.Errorf("reading %s: %w", expiring, err)
		}
		got[own.producer]++
	}
	for _, p := range t.producers {
		young := 0
		for _, some := range p.scans {
			if time.Since(some.at) < retention {
				young += some.count
			}
		}
		if got[p.number] < young {
			return fmt.Errorf("%s has %d records of producer %d, and was promised %d", expiring, got[p.number], p.number, young)
		}
	}
	return nil
}

// auditCustomers requires the neighbour of each erased entry, and nothing else.
func (t *trial) auditCustomers(ctx context.Context, node int) error {
	count := 0
	for entry, err := range t.log.Read(ctx, client.Query{Topics: []string{customers}, Node: node, Linearizable: true}) {
		if err != nil || string(entry.Value) != fmt.Sprint("kept ", count) {
			return fmt.Errorf("replica %d gives %q as customer %d: %v", node, entry.Value, count, err)
		}
		count++
	}
	if count != t.asked {
		return fmt.Errorf("replica %d has %d customers of %d", node, count, t.asked)
	}
	return nil
}

func (t *trial) searchForErased(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(erasedMark)) { // A file may have gone meanwhile.
			return fmt.Errorf("%s has erased bytes", path)
		}
		return nil
	})
}
