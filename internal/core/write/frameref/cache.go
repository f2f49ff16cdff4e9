package frameref

// cache holds the most recently added values, up to a total size.
type cache[K comparable, V any] struct {
	limit  int
	bytes  int
	added  int64 // All the bytes that it has ever held.
	aged   int64 // What added was at the last call of age.
	values map[K]placed[V]
	order  []cached[K] // Oldest first.
}

type placed[V any] struct {
	value V
	at    int64 // How many bytes were added before it.
}

type cached[K comparable] struct {
	key   K
	bytes int
}

// entryBytes is about what an entry costs besides its value, so that the number of tiny ones is bounded too.
const entryBytes = 256

func newCache[K comparable, V any](limit int) cache[K, V] {
	return cache[K, V]{limit: limit, values: make(map[K]placed[V])}
}

// add keeps the newest value even if it alone is over the limit. It does nothing if the key is already there.
func (c *cache[K, V]) add(key K, value V, bytes int) {
	if _, present := c.values[key]; present {
		return
	}
	bytes += entryBytes
	for len(c.order) > 0 && c.bytes+bytes > c.limit {
		c.dropOldest()
	}
	c.values[key] = placed[V]{value, c.added}
	c.order = append(c.order, cached[K]{key, bytes})
	c.bytes += bytes
	c.added += int64(bytes)
}

func (c *cache[K, V]) dropOldest() {
	oldest := c.order[0]
	c.order = c.order[1:]
	c.bytes -= oldest.bytes
	delete(c.values, oldest.key)
}

// age drops the values that were added before its last call.
func (c *cache[K, V]) age() {
	for c.added-int64(c.bytes) < c.aged {
		c.dropOldest()
	}
	if c.aged = c.added; len(c.order) == 0 {
		c.values, c.order = make(map[K]placed[V]), nil // A map never gives its memory back.
	}
}

// dropLongBefore keeps only so many bytes of the values that were added before a key's.
func (c *cache[K, V]) dropLongBefore(key K, keepBytes int) {
	anchor, found := c.values[key]
	for found && anchor.at-(c.added-int64(c.bytes)) > int64(keepBytes) {
		c.dropOldest()
	}
}

func (c *cache[K, V]) get(key K) (value V, found bool) {
	entry, found := c.values[key]
	return entry.value, found
}
