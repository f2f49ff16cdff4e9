// Package verify compares the replicas' copies of the log while they run. Each replica hashes its own entries, so only
// hashes cross the network. A stretch on which they disagree is halved until one entry is left.
package verify

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// stride is how many entries are hashed at a time. It bounds the work of finding a difference.
const stride = 1 << 16

// lanes is how many stretches each copy hashes at once. Each takes a core, or a replay from the archive.
const lanes = 4

// Copy is one replica's copy of the log.
type Copy struct {
	Replica int
	Entries uint64 // How many it had at the start. It may have more by the time it is asked.
	// Hash stands for the entries in a range.
	Hash func(context.Context, Range) (Digest, error)
}

// Digest stands for the entries that a copy has in a range, and for the indexes there that it reports as removed.
type Digest struct{ Entries, Removed string }

// Copies apply a removal at slightly different times. Those that differ on what is removed are asked again, this often at most.
const removalTries, removalPause = 10, 200 * time.Millisecond

var errOtherRemovals = errors.New("it keeps reporting other entries as removed than the rest do")

// Range is the entries from one index up to, and not including, another.
type Range struct{ From, Until uint64 }

// Verdict is what a comparison found.
type Verdict struct {
	// Agreed is where every copy that is not in Failures is the same.
	Agreed Range
	// Camps, if there are any, group the replicas by what they hold in Disputed. That is the first entry on which they
	// differ, or a range around it if a replica failed during the search.
	Camps    [][]int
	Disputed Range
	Failures []Failure
}

// Failure is a copy that could not be compared from some index on.
type Failure struct {
	Replica int
	From    uint64
	Err     error
}

// comparison is the copies that still answer, and what is known so far.
type comparison struct {
	copies []Copy
	Verdict
}

// Compare goes through a range until the copies differ. It calls progress after each stretch on which they agree.
// skip gives the index of the next entry if a rescue has leapt over those before it, and otherwise the index that it is given.
func Compare(ctx context.Context, copies []Copy, whole Range, skip func(from uint64) uint64, progress func(until uint64)) Verdict {
	c := &comparison{copies: copies, Verdict: Verdict{Agreed: Range{whole.From, whole.From}}}
	for c.Agreed.Until < whole.Until && len(c.copies) > 0 && c.Camps == nil {
		c.examineTogether(ctx, skip(c.Agreed.Until), whole.Until)
		progress(c.Agreed.Until)
	}
	for failures := len(c.Failures); c.Disputed.Until-c.Disputed.From > 1 && len(c.Failures) == failures; {
		half := Range{c.Disputed.From, c.Disputed.From + (c.Disputed.Until-c.Disputed.From)/2}
		if c.examine(ctx, half) && len(c.Failures) == failures {
			c.Disputed.From = half.Until
		}
	}
	if c.Disputed.Until-c.Disputed.From == 1 {
		c.examine(ctx, c.Disputed) // The camps may be those of a wider range, in which more replicas differ.
	}
	return c.Verdict
}

func (c *comparison) stretchFrom(from, firstEntry, until uint64) Range {
	stretch := Range{from, min(max(from, firstEntry)+stride, until)}
	// A copy that has stopped short must still be compared as far as it goes.
	for _, copy := range c.copies {
		if copy.Entries > stretch.From {
			stretch.Until = min(stretch.Until, copy.Entries)
		}
	}
	return stretch
}

// examineTogether tries the next few stretches at once, and takes the verdicts up to the first that is not plain agreement.
func (c *comparison) examineTogether(ctx context.Context, firstEntry, until uint64) {
	var stretches []Range
	for from := c.Agreed.Until; from < until && len(stretches) < lanes; from = stretches[len(stretches)-1].Until {
		stretches = append(stretches, c.stretchFrom(from, firstEntry, until))
	}
	trials := slices.Repeat([]comparison{*c}, len(stretches))
	var examining sync.WaitGroup
	for i := range trials {
		trials[i].Agreed.Until, trials[i].Failures = stretches[i].From, slices.Clip(c.Failures)
		examining.Go(func() { trials[i].examine(ctx, stretches[i]) })
	}
	examining.Wait()
	copies := len(c.copies)
	for _, trial := range trials {
		if *c = trial; c.Camps != nil || len(c.copies) < copies {
			break
		}
	}
}

// examine hashes the range, which begins where agreement ends, on every copy. It reports whether they agree.
func (c *comparison) examine(ctx context.Context, stretch Range) bool {
	hashes, failures := c.comparableHashes(ctx, stretch)
	var answered []Copy
	var seen []Digest
	var camps [][]int
	for i, copy := range c.copies {
		if failures[i] != nil {
			c.Failures = append(c.Failures, Failure{copy.Replica, stretch.From, failures[i]})
			continue
		}
		if !slices.Contains(seen, hashes[i]) {
			seen, camps = append(seen, hashes[i]), append(camps, nil)
		}
		camp := slices.Index(seen, hashes[i])
		answered, camps[camp] = append(answered, copy), append(camps[camp], copy.Replica)
	}
	if c.copies = answered; len(camps) > 1 {
		c.Camps, c.Disputed = camps, stretch
	} else if len(camps) == 1 {
		c.Agreed.Until = stretch.Until
	}
	return len(camps) == 1
}

// comparableHashes gives each copy's hash or failure. All of the hashes agree on what is removed.
func (c *comparison) comparableHashes(ctx context.Context, stretch Range) ([]Digest, []error) {
	hashes, failures := make([]Digest, len(c.copies)), make([]error, len(c.copies))
	for try := 1; ; try++ {
		var asking sync.WaitGroup
		for i, copy := range c.copies {
			asking.Go(func() { hashes[i], failures[i] = copy.Hash(ctx, stretch) })
		}
		asking.Wait()

		votes, commonest := make(map[string]int), ""
		for i, hash := range hashes {
			if failures[i] == nil {
				if votes[hash.Removed]++; votes[hash.Removed] > votes[commonest] {
					commonest = hash.Removed
				}
			}
		}
		if len(votes) > 1 && try < removalTries {
			time.Sleep(removalPause)
			continue
		}
		for i, hash := range hashes {
			if failures[i] == nil && hash.Removed != commonest {
				failures[i] = errOtherRemovals
			}
		}
		return hashes, failures
	}
}
