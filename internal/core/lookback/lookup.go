package lookback

import (
	"bytes"
	"cmp"

	"tideline/internal/core/wire"
)

type stage uint8

const (
	catchingUp stage = iota // It reads what the topic has gained since Keys last heard.
	walking
	// Compaction may have taken the key's record from under the walk, for one that came after the walk's start.
	checking
	done
)

// Lookup finds a key's latest record in a topic, linearizably. It goes through every partition, since producers differ in where they
// send a key, and a topic may have grown.
type Lookup struct {
	// Found has the record as its only entry. It is nil if there is none, or if that is a tombstone.
	Found *Page

	keys   *Keys
	topic  string
	key    []byte
	expand func(wire.Batch) (wire.Expanded, error)

	stage  stage
	model  wire.ReadRequest
	known  knowledge
	isCold bool // It begins at the topic's end.
	walk   *Walk
	// reached is the index after the latest record that it has seen, or 0.
	reached wire.Index
	// mayBeOvertaken says that the last forward read met a removal. Compaction may have taken the key's record from ahead of that
	// read too, for one beyond its end.
	mayBeOvertaken bool
	err            error
}

// Lookup begins one. Expand is Batch.Expand, in which a door may charge its user.
func (k *Keys) Lookup(topic string, key []byte, expand func(wire.Batch) (wire.Expanded, error)) *Lookup {
	l := &Lookup{keys: k, topic: topic, key: key, expand: expand, model: skipping(&wire.ReadRequest{Linearizable: true})}
	l.model.Include(wire.Address{Name: topic, Addressing: wire.AsTopic})
	known, isKnown := k.recall(topic, hashKey(key))
	l.known, l.isCold = known, !isKnown
	return l
}

// Next implements Search.
func (l *Lookup) Next() *wire.ReadRequest {
	if l.stage == walking {
		if request := l.walk.Next(); request != nil || l.Err() != nil {
			return request
		}
		l.keys.lower(l.topic, hashKey(l.key), l.known.bound, l.reached)
		if l.stage = checking; l.reached == l.known.bound && !l.mayBeOvertaken {
			l.stage = done
		}
	}
	if l.stage == done || l.err != nil {
		return nil
	}
	request := l.model
	l.mayBeOvertaken = false
	if request.Origin, request.From = wire.FromIndex, uint64(l.known.until); l.isCold {
		request.Origin, request.From = wire.FromEnd, wire.OfItsStreams
	}
	return &request
}

// Take implements Search.
func (l *Lookup) Take(message *wire.Entries) bool {
	const smallGap = 1 << 16
	switch gap := message.Until - min(message.From, message.Until); {
	case l.stage == walking:
		return l.walk.Take(message)
	case l.isCold:
		l.isCold, l.known = false, knowledge{message.From, message.From, message.From}
	case l.stage == catchingUp && gap > smallGap && gap > l.known.until-l.known.from && message.Size() > 0:
		l.isCold = true // To catch up would cost more than all that Keys could spare it.
		return false
	}
	page := &Page{From: message.From, Until: message.Next}
	if l.err = page.add(message); l.err == nil {
		l.scan(page)
		l.known.until, l.mayBeOvertaken = page.Until, l.mayBeOvertaken || len(page.Removed) > 0
	}
	return l.err == nil
}

// End implements Search.
func (l *Lookup) End(isGone bool) bool {
	switch {
	case l.stage == walking:
		return l.walk.End(isGone)
	case isGone && l.stage == catchingUp && !l.isCold:
		l.isCold = true // The key may have a record after the loss.
	case isGone:
		return false
	case l.isCold:
	case l.stage == checking || l.reached > l.known.bound:
		if l.stage = done; l.mayBeOvertaken {
			l.stage = checking
		}
	default:
		l.stage, l.Found, l.reached = walking, nil, 0
		l.walk = NewWalk(&l.model, 0, l.known.bound, func(page *Page) bool {
			l.scan(page)
			return l.reached == 0 && l.err == nil
		})
		l.walk.hasBegun, l.walk.span = true, 1
	}
	return true
}

// Err implements Search.
func (l *Lookup) Err() error {
	if l.walk != nil {
		return cmp.Or(l.err, l.walk.err)
	}
	return l.err
}

func (l *Lookup) scan(page *Page) {
	var seen []sighting
	isTooMany := func() bool { return len(seen) > l.keys.capacity/4 }
	for _, batch := range page.Batches {
		records, err := l.expand(batch.Batch)
		if l.err = err; err != nil {
			return
		}
		index := batch.Index
		from, until := page.Within(batch)
		l.err = records.Scan(func(record wire.RawRecord) {
			if record.Key != nil && from <= index && index < until {
				if !isTooMany() {
					seen = append(seen, sighting{hashKey(record.Key), index})
				}
				if bytes.Equal(record.Key, l.key) && index >= l.reached {
					l.find(batch, index, record.Value == nil)
				}
			}
			index++
		})
		if l.err != nil {
			return
		}
	}
	if !isTooMany() {
		l.keys.learn(l.topic, page.From, page.Until, seen)
	}
}

func (l *Lookup) find(batch wire.Delivery, index wire.Index, isTombstone bool) {
	if l.reached, l.Found = index+1, nil; !isTombstone {
		l.Found = &Page{From: index, Until: index + 1, Batches: []wire.Delivery{batch}, Bytes: len(batch.Batch)}
	}
}
