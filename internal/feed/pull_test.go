package feed

import (
	"testing"

	"tideline/internal/index"
	"tideline/internal/wire"
)

func TestAPullOfManyStreamsLooksAtAFewBudgetsOfPointers(t *testing.T) {
	const streams, batches, length, budget = 256, 200, 100, 100 * 100
	layouts := map[string]func(stream, batch int) int{
		"interleaved":           func(stream, batch int) int { return batch*streams + stream },
		"one after another":     func(stream, batch int) int { return stream*batches + batch },
		"each before the other": func(stream, batch int) int { return (streams-1-stream)*batches + batch },
	}
	for name, indexOf := range layouts {
		p := &pull{cursor: cursor{until: wire.Forever}, end: streams * batches, budget: budget}
		for stream := range streams {
			var tree index.Tree
			for batch := range batches {
				tree.Add(wire.Index(indexOf(stream, batch)), 1, 0, 0, length, 0)
			}
			p.include("s", tree)
		}
		matches, next, err := p.gather(nil, 0)
		if err != nil || next == 0 || len(matches) != int(next) {
			t.Errorf("%s: %d matches are said to be all before %d (%v)", name, len(matches), next, err)
		}
		if most := streams + 20*budget/length; p.work > most {
			t.Errorf("%s: it looked at %d pointers, and should at no more than %d", name, p.work, most)
		}
	}
}
