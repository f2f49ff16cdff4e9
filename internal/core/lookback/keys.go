package lookback

import (
	"crypto/sha256"
	"slices"

	"tideline/internal/core/wire"
)

// keyHash stands for a key. A user chooses keys, so only a strong hash keeps one from hiding another.
type keyHash [16]byte

func hashKey(key []byte) keyHash {
	hash := sha256.Sum256(key)
	return keyHash(hash[:])
}

// Locker is a sync.Mutex, which pure code cannot name.
type Locker interface {
	Lock()
	Unlock()
}

// Keys remembers where lookups have seen each key, so that a topic is gone through only once. It holds no key and no value, and only
// says how far back a lookup may begin: the answer itself is always read from the log, with the user's own rights.
type Keys struct {
	lock     Locker
	capacity int
	count    int
	topics   []*topicKeys // The least recently used is first.
}

// topicKeys is about the entries between two indexes. None of those has a key at or beyond its bound, or a key that has no bound.
type topicKeys struct {
	name        string
	from, until wire.Index
	bounds      map[keyHash]wire.Index
}

type sighting struct {
	key keyHash
	at  wire.Index
}

const (
	// UsualKeys take up to about 100 MB.
	UsualKeys  = 1 << 21
	mostTopics = 1024
)

// NewKeys makes one that holds up to so many keys, over all topics.
func NewKeys(lock Locker, capacity int) *Keys { return &Keys{lock: lock, capacity: capacity} }

// use needs the lock. It is nil for a topic of which nothing is known.
func (k *Keys) use(topic string) *topicKeys {
	at := slices.IndexFunc(k.topics, func(t *topicKeys) bool { return t.name == topic })
	if at < 0 {
		return nil
	}
	t := k.topics[at]
	k.topics = append(slices.Delete(k.topics, at, at+1), t)
	return t
}

// knowledge says that a key has no record from bound up to until, and that the topic has been gone through from there back to from.
type knowledge struct{ from, bound, until wire.Index }

func (k *Keys) recall(topic string, key keyHash) (known knowledge, isKnown bool) {
	k.lock.Lock()
	defer k.lock.Unlock()
	t := k.use(topic)
	if t == nil {
		return known, false
	}
	bound, isSeen := t.bounds[key]
	if !isSeen {
		bound = t.from
	}
	return knowledge{t.from, bound, t.until}, true
}

// learn takes every key between two indexes. Newer entries are worth more than older ones, which leave a quarter of the room.
func (k *Keys) learn(topic string, from, until wire.Index, seen []sighting) {
	k.lock.Lock()
	defer k.lock.Unlock()
	t := k.use(topic)
	switch {
	case t == nil:
		t = &topicKeys{name: topic}
		k.topics = append(k.topics, t)
	case until < t.from, until <= t.until && (from >= t.from || len(t.bounds)+len(seen) > k.capacity/4*3):
		return
	}
	if t.bounds == nil || from > t.until || len(t.bounds)+len(seen) > k.capacity {
		k.count -= len(t.bounds)
		t.from, t.until, t.bounds = from, until, map[keyHash]wire.Index{}
	}
	k.count -= len(t.bounds)
	for _, one := range seen {
		t.bounds[one.key] = max(t.bounds[one.key], one.at+1)
	}
	t.from, t.until, k.count = min(t.from, from), max(t.until, until), k.count+len(t.bounds)
	for len(k.topics) > 1 && (k.count > k.capacity || len(k.topics) > mostTopics) {
		k.count -= len(k.topics[0].bounds)
		k.topics = slices.Delete(k.topics, 0, 1)
	}
}

// lower follows a search from a key's bound, which found that the record there was removed.
func (k *Keys) lower(topic string, key keyHash, from, to wire.Index) {
	k.lock.Lock()
	defer k.lock.Unlock()
	if t := k.use(topic); t != nil && to < from && t.bounds[key] == from {
		t.bounds[key] = to
	}
}
