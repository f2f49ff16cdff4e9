package main

// The archive's upkeep: sealing by age, and the scrubber.

import (
	"os"
	"strings"
	"time"
)

func scrubbing(c *cluster) {
	eventually := func(limit Time, holds func() bool) bool {
		for began := c.now(); c.now() < began+limit && !holds(); {
			time.Sleep(200 * time.Millisecond)
		}
		return holds()
	}
	const quiet = "the last entry of a quiet log"
	if out, code := c.command(20*time.Second, quiet+"\n", "append", "--addr", c.addr(), "--stream", "s1"); code != 0 {
		panic(unstaged(out))
	}
	c.probe("P154", eventually(15*time.Second, func() bool {
		segments := archived("archive", c.id, 1)
		return strings.Contains(contents(segments[len(segments)-1]), quiet)
	}), "with segment_seconds = 2, an entry was not in the archive after 15 s")

	// A removal has the archive read back before the old disk may go.
	segments := archived("archive", c.id, 4)
	rotten, missing := segments[1], segments[2]
	want := map[string]string{rotten: contents(rotten), missing: contents(missing)}
	c.fault("damaged archive")
	changed := []byte(want[rotten])
	changed[200] ^= 1
	must(os.WriteFile(rotten, changed, 0))
	must(os.Remove(missing))
	c.remove(c.ranked()[1])
	for path, whole := range want {
		c.probe("P153", eventually(90*time.Second, func() bool { text, _ := os.ReadFile(path); return string(text) == whole }),
			"%s was not mended in 90 s, though every replica has it", path)
	}
}
