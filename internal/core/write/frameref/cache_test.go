package frameref

import (
	"testing"
	"time"

	"tideline/internal/core/wire"
)

func TestOldBundlesAndFramesAreFreedThoughTheCachesHaveRoom(t *testing.T) {
	sender := NewSender(1 << 30)
	receiver := NewReceiver(Config{CacheBytes: 1 << 30}, sender, nil, nil)
	receiver.Store(wire.BundleID{}, make(wire.Bundle, 100))
	sender.frames.add(wire.LogID{End: wire.Position(keptFor / time.Second)}, new(wire.CompactFrame), 100)
	for now := time.Duration(0); now <= 2*keptFor; now += time.Second {
		receiver.Age(now)
		sender.Age(now, wire.Position(now/time.Second))
		held := len(receiver.bundles.values) + len(sender.frames.values)
		if now <= keptFor && held != 2 || now == 2*keptFor && held != 0 {
			t.Errorf("after %v they hold %d", now, held)
		}
	}
}
