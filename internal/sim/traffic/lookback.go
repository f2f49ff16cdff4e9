package traffic

import (
	"bytes"
	"fmt"
	"slices"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/lookback"
	"tideline/internal/core/wire"
	"tideline/internal/sim/chance"
	"tideline/internal/sim/ledger"
)

// looker reads the trimmer's topic backward, and looks up its keys. Two of them share what they remember, as a door's requests do.
type looker struct {
	*client
	door     *lookupDoor
	keyCount int
}

type lookupDoor struct{ keys *lookback.Keys }

type noLock struct{}

func (noLock) Lock()   {}
func (noLock) Unlock() {}

func (t *Traffic) startLookers(keyCount int) {
	door := new(lookupDoor)
	for number := range 2 {
		l := &looker{client: t.newClient("looker", number), door: door, keyCount: keyCount}
		l.restart("")
		repeat(l.client, 12, l.look)
	}
}

func (l *looker) look(then func()) {
	if l.random.OneIn(4) {
		l.walk(then)
		return
	}
	if l.door.keys == nil || l.random.OneIn(8) { // It has restarted.
		l.door.keys = lookback.NewKeys(noLock{}, chance.Scale(l.random, 16, 1000))
	}
	key := fmt.Append(nil, "key", l.random.Below(l.keyCount+1))
	lookup := l.door.keys.Lookup(ledger.TrimmedTopic, key, wire.Batch.Expand)
	l.search(lookup, wire.Forever, then, func(end wire.Index) {
		var answer *audit.Entry
		if lookup.Found != nil {
			answer = &l.entriesOf(lookup.Found)[0]
		}
		if !l.Ledger.MayBeLatest(key, answer, end) {
			l.wrong("looked up %s in a log of %d entries, and was given %+v", key, end, answer)
		}
	})
}

func (l *looker) walk(then func()) {
	request := &wire.ReadRequest{Linearizable: l.random.OneIn(2)}
	request.Include(wire.Address{Name: ledger.TrimmedTopic, Addressing: wire.AsTopic})
	until, wanted := chance.Pick(l.random, wire.Forever, wire.Index(l.random.Below(int(l.end)+1))), chance.Scale(l.random, 1, 60)
	var given []audit.Entry
	reached := wire.Index(0)
	walk := lookback.NewWalk(request, 0, until, func(page *lookback.Page) bool {
		if given = append(given, l.entriesOf(page)...); len(given) >= wanted {
			reached = page.From
		}
		return len(given) < wanted
	})
	l.search(walk, wire.Forever, then, func(end wire.Index) {
		for _, one := range l.Ledger.PastOfTopic() {
			switch isWithin := reached <= one.Index && one.Index < min(until, end); {
			case isWithin && len(given) > 0 && given[0].Index == one.Index && given[0].Offset == one.Offset && bytes.Equal(given[0].Value, one.Value):
				if given = given[1:]; request.Linearizable && end >= one.HiddenFrom {
					l.wrong("read backward from %d, and was given index %d, which was erased", end, one.Index)
				}
			case isWithin && !one.IsTaken && !one.IsSuperseded:
				l.wrong("read backward from %d to %d, and missed index %d", min(until, end), reached, one.Index)
			}
		}
		if len(given) > 0 {
			l.wrong("read backward from %d to %d, and was given %+v", min(until, end), reached, given[0])
		}
	})
}

// entriesOf has the latest first.
func (l *looker) entriesOf(page *lookback.Page) (entries []audit.Entry) {
	message := &wire.Entries{From: page.From, Next: page.Until}
	message.Lend(page.Batches)
	if err := caller.Unpack(message, func(entry caller.Entry) { entries = append(entries, audit.Entry(entry)) }); err != nil {
		l.wrong("got entries that do not parse: %v", err)
	}
	slices.Reverse(entries)
	return entries
}

// search judges one that comes to its end, by where the log ended for its first read.
func (l *looker) search(search lookback.Search, end wire.Index, then func(), judge func(end wire.Index)) {
	request := search.Next()
	if request == nil {
		if err := search.Err(); err != nil {
			l.wrong("got entries that do not parse: %v", err)
		} else if !l.stopped {
			judge(end)
		}
		then()
		return
	}
	call, isEnough := &caller.Call{Request: request, Timeout: l.timeout()}, false
	l.submit(call, handlers{
		deliver: func(entries *wire.Entries) {
			if end == wire.Forever {
				end = entries.Until
			}
			if isEnough = isEnough || !search.Take(entries); isEnough {
				l.caller.Cancel(l.now(), call)
			} else {
				l.caller.Consumed(call, len(entries.Data))
			}
			l.flushSoon()
		},
		done: func(outcome *caller.Outcome) {
			isGone := !isEnough && outcome.Verdict == caller.Refused && outcome.Result.Code == wire.Gone
			if (isEnough || isGone || outcome.Verdict == caller.Succeeded) && search.End(isGone) {
				l.search(search, end, then, judge)
			} else {
				then()
			}
		},
	})
}
