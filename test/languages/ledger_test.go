//go:build clients

package languages

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tideline/client"
	"tideline/internal/check/audit"
	"tideline/internal/core/wire"
	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

const (
	accountPrefix  = "account/"
	accounts       = 24
	openingBalance = 100
)

// bank is rival transfers between streams. Each entry's key is its amount.
type bank struct {
	t       *testing.T
	began   time.Time
	mutex   sync.Mutex
	history *audit.History
	// A client does not show where the whole log ended, so the audit cannot judge whether its reads were linearizable. These do.
	seen, saved []look
}

// look is where some streams ended: by a read that began at a time, or by a transfer that was acknowledged then.
type look struct {
	language string
	at       time.Duration
	ends     map[string]uint64
}

// branch is one language's part in the scenario.
type branch struct {
	*driver
	transfers, followed atomic.Int64
	produced            int
}

// TestRivalTransfersInEveryLanguage gives each client one node's address, and that node is the first to be killed.
func TestRivalTransfersInEveryLanguage(t *testing.T) {
	cluster := localtest.Start(t, local.Options{})
	b := &bank{t: t, began: time.Now(), history: audit.NewHistory(rand.Uint64(), 0)}
	working, stop := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	var branches []*branch
	for _, language := range languages {
		br := &branch{driver: startDriver(t, language, settings{URLs: urlOf(cluster.Node(1))})}
		branches = append(branches, br)
		b.follow(br)
		br.start(call{Do: "process", Key: "copier", Prefix: accountPrefix, Into: "copies"}, func(end report) { t.Errorf("a job ended: %+v", end) })
		workers.Go(func() { b.produce(working, br) })
		for teller := range 2 {
			workers.Go(func() { b.tell(working, br, teller) })
		}
	}
	shake(t, cluster, func(fault string) {
		for _, br := range branches {
			enough := br.transfers.Load() + 5
			eventually(t, br.language+" makes transfers while "+fault, func() bool { return br.transfers.Load() >= enough })
		}
	})
	stop()
	workers.Wait()
	b.judge(cluster, branches)
}

// shake keeps each fault until the work has gone on in spite of it.
func shake(t *testing.T, cluster *local.Cluster, outlast func(fault string)) {
	during := func(node *local.Node, fault string, begin, end func(*local.Node) error) {
		must(t, begin(node))
		outlast(fmt.Sprint(node, " is ", fault))
		must(t, end(node))
		leaderOf(t, cluster)
	}
	kill := func(node *local.Node) error { node.Kill(); return nil }
	outlast("all is well")
	for _, node := range cluster.Nodes() {
		during(node, "dead", kill, (*local.Node).Start)
	}
	for _, node := range cluster.Nodes() {
		during(node, "paused", (*local.Node).Pause, (*local.Node).Resume)
	}
	for _, node := range cluster.Nodes() {
		during(node, "cut off", (*local.Node).Isolate, (*local.Node).Heal)
	}
}

func (b *bank) now() time.Duration { return time.Since(b.began) }

func accountName(number int) string { return accountPrefix + strconv.Itoa(number) }

func (b *bank) newRead(name string, streams ...string) *audit.Read {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.history.Read(name, streams, 0)
}

func audited(e entry) *audit.Entry {
	return &audit.Entry{
		Index: wire.Index(e.Index), Stream: e.Stream, Offset: wire.Offset(e.Offset), Record: wire.Record{Time: e.Time, Key: e.Key, Value: e.Value},
	}
}

func (b *bank) follow(br *branch) {
	var streams []string
	for number := range accounts {
		streams = append(streams, accountName(number))
	}
	read := b.newRead(br.language+" follower", streams...)
	br.start(call{Do: "follow", Prefix: accountPrefix}, func(next report) {
		if next.Entry == nil {
			b.t.Errorf("%s stopped following: %+v", br.language, next)
			return
		}
		_ = read.Deliver(audited(*next.Entry)) // The verdict has any mistake.
		br.followed.Add(1)
	})
}

func amountOf(e entry) int {
	amount, _ := strconv.Atoi(string(e.Key))
	return amount
}

// look reads two accounts, and returns where they end and what the first has.
func (b *bank) look(br *branch, streams []string) (ends map[string]uint64, balance int) {
	began, read := b.now(), b.newRead(br.language, streams...)
	past := br.do(call{Do: "read", Streams: streams})
	if past.Outcome != "saved" {
		b.t.Errorf("a read in %s failed: %+v", br.language, past.report)
		return nil, 0
	}
	ends, balance = map[string]uint64{streams[0]: 0, streams[1]: 0}, openingBalance
	for _, e := range past.entries {
		_ = read.Deliver(audited(e))
		if ends[e.Stream] = e.Offset + 1; e.Stream == streams[0] {
			balance += amountOf(e)
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.seen = append(b.seen, look{br.language, began, ends})
	return ends, balance
}

func (b *bank) tell(ctx context.Context, br *branch, teller int) {
	b.mutex.Lock()
	writer := b.history.Writer(fmt.Sprint(br.language, " teller ", teller))
	b.mutex.Unlock()
	writer.Unordered = true // Each append that is unknown has had a client ID of its own.
	for ctx.Err() == nil && !b.t.Failed() {
		pair, amount := rand.Perm(accounts), 1+rand.IntN(60)
		streams := []string{accountName(pair[0]), accountName(pair[1])}
		ends, balance := b.look(br, streams)
		if balance < amount {
			continue
		}
		id, transfer := writer.Begin(b.now()), call{Do: "append", If: ends}
		for i, change := range []int{-amount, amount} {
			stamped := wire.Record{Key: []byte(strconv.Itoa(change)), Value: make([]byte, 2*audit.StampBytes)}
			writer.Add(streams[i], &stamped, 0)
			writer.Require(id, wire.Condition{Stream: streams[i], NextOffset: wire.Offset(ends[streams[i]])})
			transfer.Records = append(transfer.Records, record{Stream: streams[i], Key: stamped.Key, Value: stamped.Value})
		}
		got, answer := br.do(transfer), audit.Answer{Outcome: audit.Unknown}
		switch {
		case got.Outcome == "saved":
			answer = audit.Answer{Outcome: audit.Saved, Index: wire.Index(got.Index), Offset: wire.Offset(got.Offset)}
			br.transfers.Add(1)
			b.mutex.Lock()
			b.saved = append(b.saved, look{br.language, b.now(), map[string]uint64{streams[0]: ends[streams[0]] + 1, streams[1]: ends[streams[1]] + 1}})
			b.mutex.Unlock()
		case got.Reason == "condition_failed":
			answer.Outcome = audit.Refused
		case !strings.Contains(got.Detail, "condition_failed"): // A rival may win between two tries.
			b.t.Errorf("a transfer in %s failed, though a majority was up: %+v", br.language, got.report)
		}
		_ = writer.End(id, b.now(), answer)
	}
}

// produce numbers the records of a stream of the language's own.
func (b *bank) produce(ctx context.Context, br *branch) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		batch := call{Do: "produce"}
		for range 20 {
			batch.Records = append(batch.Records, record{Stream: br.language, Value: []byte(strconv.Itoa(br.produced))})
			br.produced++
		}
		if got := br.do(batch); got.Outcome != "saved" || got.saved != len(batch.Records) {
			b.t.Errorf("a producer in %s saved %d: %+v", br.language, got.saved, got.report)
			return
		}
	}
}

func (b *bank) judge(cluster *local.Cluster, branches []*branch) {
	t, log := b.t, goClient(b.t, cluster)
	var whole []client.Entry
	var byStream map[string][]client.Entry
	var moved []string
	eventually(t, "the job and the followers have every transfer", func() bool {
		whole, byStream, moved = readAll(t, log, client.Query{Linearizable: true}), map[string][]client.Entry{}, nil
		for _, e := range whole {
			if byStream[e.Stream] = append(byStream[e.Stream], e); strings.HasPrefix(e.Stream, accountPrefix) {
				moved = append(moved, fmt.Sprintf("%d %x", e.Index, e.Value))
			}
		}
		isBehind := func(br *branch) bool { return br.followed.Load() < int64(len(moved)) }
		return len(byStream["copies"]) >= len(moved) && !slices.ContainsFunc(branches, isBehind)
	})
	var copied []string
	for _, e := range byStream["copies"] {
		copied = append(copied, fmt.Sprintf("%s %x", e.Key, e.Value))
	}
	if !slices.Equal(copied, moved) {
		t.Errorf("the job's %d copies are not the %d entries, once each and in order", len(copied), len(moved))
	}
	for _, br := range branches {
		isAstray := func(e client.Entry) bool { return string(e.Value) != strconv.FormatUint(e.Offset, 10) }
		if own := byStream[br.language]; len(own) != br.produced || slices.ContainsFunc(own, isAstray) {
			t.Errorf("the %d entries of %s are not the %d that it produced, in order", len(own), br.language, br.produced)
		}
	}
	b.audit(whole)
}

func (b *bank) audit(whole []client.Entry) {
	isForeign := func(stream string) bool { return !strings.HasPrefix(stream, accountPrefix) }
	checker, balances := audit.NewChecker(audit.Scope{Foreign: isForeign}, b.history), map[string]int{}
	for _, saved := range whole {
		e := entry{saved.Index, saved.Offset, record{Stream: saved.Stream, Key: saved.Key, Value: saved.Value, Time: saved.Time.UnixMilli()}}
		checker.Next(audited(e))
		if balances[e.Stream] += amountOf(e); balances[e.Stream] < -openingBalance {
			b.t.Errorf("%s is overdrawn at index %d", e.Stream, e.Index)
		}
	}
	verdict := checker.Finish()
	must(b.t, verdict.Err())
	for _, read := range b.seen {
		for _, transfer := range b.saved {
			for stream, end := range transfer.ends {
				if seen, wasRead := read.ends[stream]; wasRead && transfer.at < read.at && seen < end {
					b.t.Fatalf("%s read %s up to %d, after %s was told that it had %d", read.language, stream, seen, transfer.language, end)
				}
			}
		}
	}
	b.t.Logf("%d transfers saved, %d refused and %d unknown", verdict.Saved, verdict.Refused, verdict.Unknown)
}
