package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tideline/client"
	"tideline/internal/core/wire"
)

// A tenth of the appends go to each of two topics, and the rest to plain streams.
const (
	compacted, expiring = "positions", "scans"
	partitions, streams = 12, 500
	retention           = 2 * time.Minute

	producers, valueBytes = 32, 1024
)

// keysEach gives the compacted topic about ten seconds' worth of keys.
func keysEach() int { return max(*rate/producers, 1) }

// stamp is the start of each value. A checksum of all before it is the end.
type stamp struct{ producer, sequence uint64 }

func (s stamp) value(random *rand.ChaCha8) []byte {
	value := make([]byte, valueBytes-4, valueBytes)
	random.Read(value)
	binary.LittleEndian.PutUint64(value, s.producer)
	binary.LittleEndian.PutUint64(value[8:], s.sequence)
	return binary.LittleEndian.AppendUint32(value, wire.Checksum(value))
}

func stampOf(entry client.Entry) (stamp, error) {
	value := entry.Value
	if len(value) != valueBytes || binary.LittleEndian.Uint32(value[valueBytes-4:]) != wire.Checksum(value[:valueBytes-4]) {
		return stamp{}, fmt.Errorf("index %d is altered", entry.Index)
	}
	return stamp{binary.LittleEndian.Uint64(value), binary.LittleEndian.Uint64(value[8:])}, nil
}

// at is a digest of an append and its index. The sum of those is the same for writers and readers only if each is where its receipt said.
func (s stamp) at(index uint64) uint64 {
	return rand.NewPCG(s.producer<<48|s.sequence, index).Uint64()
}

// producer appends at random moments, whatever the replies do.
type producer struct {
	number uint64
	sent   uint64
	latest map[string]stamp // Of its keys in the compacted topic.
	scans  []scan
}

// scan counts a producer's appends to the topic with retention, up to a moment.
type scan struct {
	at    time.Time
	count int
}

func (p *producer) run(ctx context.Context, t *trial, until time.Time) error {
	log, err := client.New(client.Config{Addrs: t.Addrs()})
	if err != nil {
		return err
	}
	defer log.Close()
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], rand.Uint64())
	source := rand.NewChaCha8(seed)
	random, meanGap := rand.New(source), float64(time.Second)*producers/float64(*rate)
	for due := time.Now(); due.Before(until) && ctx.Err() == nil; due = due.Add(time.Duration(random.ExpFloat64() * meanGap)) {
		time.Sleep(time.Until(due))
		own, began := stamp{p.number, p.sent}, due
		record := p.place(client.Record{Value: own.value(source)}, own, random, due)
		p.sent++
		log.Submit(ctx, client.Batch{Records: []client.Record{record}}, func(receipt client.Receipt, err error) {
			if err != nil {
				t.fail(fmt.Errorf("an append failed: %w", err))
			}
			t.waits.Load().add(time.Since(began))
			t.acknowledged.Add(own.at(receipt.Index))
		})
	}
	return log.Flush(ctx)
}

func (p *producer) place(record client.Record, own stamp, random *rand.Rand, now time.Time) client.Record {
	switch random.IntN(10) {
	case 0:
		key := fmt.Sprint(p.number, "/", random.IntN(keysEach()))
		record.Topic, record.Key, p.latest[key] = compacted, []byte(key), own
	case 1:
		if last := len(p.scans) - 1; last < 0 || now.Sub(p.scans[last].at) > time.Second {
			p.scans = append(p.scans, scan{at: now})
		}
		p.scans[len(p.scans)-1].count++
		record.Topic = expiring
	default:
		record.Stream = fmt.Sprint("parcel/", random.IntN(1+random.IntN(streams)))
	}
	return record
}

// waits counts appends by their wait.
type waits [10 * time.Second / waitStep]atomic.Int64

const waitStep = 100 * time.Microsecond

func (w *waits) add(wait time.Duration) { w[min(int(wait/waitStep), len(w)-1)].Add(1) }

func (w *waits) merge(more *waits) {
	for i := range w {
		w[i].Add(more[i].Load())
	}
}

func (w *waits) percentile(percent int64) time.Duration {
	var total, seen int64
	for i := range w {
		total += w[i].Load()
	}
	for i := range w {
		if seen += w[i].Load(); seen*100 >= total*percent {
			return time.Duration(i+1) * waitStep
		}
	}
	return 0
}
