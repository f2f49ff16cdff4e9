// Search looks for expensive requests. Package cost says how it is built and run.
//
// A case is one kind of request, the shape of its lists and names, and how often it is repeated. Each case runs on a
// fresh replica, through the door's real decoder, session and logic. The search first tries every kind of request in a
// few extreme shapes, and then mutates whichever cases have come closest to their budgets.
//
// Measurements differ a little from run to run, with the order of maps and the collector's timing. So the short search does
// not follow its own. It goes by the record of earlier ones in dearest, and a seed always gives the same cases.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// A request's budget is a fixed part, and a part for each byte that it and its replies take on the wire. A compressed
// batch counts as what it expands to, which the limits on appends bound.
const (
	blocksPerRequest, blocksPerByte = 2_000_000, 50
	memoryPerRequest, memoryPerByte = 8 << 20, 200
)

// heavier multiplies the budget of a byte, for the requests that a replica knows to be dearer, and charges for as such.
var heavier = map[string]float64{
	"DeleteRecords":    8,   // Each rewrites the starts of all its topic's partitions: see wire.topicWork.
	"CreateTopics":     1.1, // Each name of a few bytes is a change to the state, and is charged as thousands: see wire.topicWork.
	"DeleteTopics":     1.1,
	"POST /v1/append/": 4, // An empty line is a whole entry: see web.bytesPerItem.
	"POST /v1/append":  2, // So is "{}".
}

// door makes the requests of one protocol, and plays them.
type door interface {
	// kinds names the requests that it can make.
	kinds() []string
	// prepare sets up a replica for a case, unmeasured. The function that it returns sends the case and hangs up.
	prepare(r *rig, c shape) (play func() traffic)
}

// traffic is what a case sent and was sent.
type traffic struct{ requests, bytes int }

// outcome is what a case cost.
type outcome struct {
	shape
	traffic
	blocks, allocated uint64
}

// share is the larger of the parts of its two budgets that the case used.
func (o outcome) share() float64 {
	// Repeats share most of one fixed part, or a cheap request that is expensive to repeat would go unseen.
	fixed := 1 + float64(o.requests)/16
	bytes := float64(o.bytes) * max(1, heavier[o.Kind])
	blocks := float64(o.blocks) / (fixed*blocksPerRequest + bytes*blocksPerByte)
	memory := float64(o.allocated) / (fixed*memoryPerRequest + bytes*memoryPerByte)
	return max(blocks, memory)
}

func (o outcome) String() string {
	replay, _ := json.Marshal(o.shape)
	return fmt.Sprintf("%3.0f%% of its budget: %d bytes, %d blocks, %d allocated: -case '%s'",
		100*o.share(), o.bytes, o.blocks, o.allocated, replay)
}

func run(d door, c shape) outcome {
	play := d.prepare(newRig(), c)
	resetBlocks()
	allocated := countAllocated()
	sent := play()
	allocated = countAllocated() - allocated
	return outcome{c, sent, countBlocks(), allocated}
}

func main() {
	name := flag.String("door", "kafka", "native, kafka or http")
	seed := flag.Uint64("seed", 1, "the seed of the search")
	mutations := flag.Int("mutations", 60, "how many mutated cases to try first")
	duration := flag.Duration("time", 0, "then go on for this long, mutating the worst cases so far")
	only := flag.String("case", "", "run only this case, as a search printed it")
	flag.Parse()
	d := map[string]door{"native": nativeDoor{}, "kafka": kafkaDoor{}, "http": httpDoor{}}[*name]
	if d == nil {
		log.Fatal("there is no door ", *name)
	}
	var worst []outcome
	if *only != "" {
		var c shape
		if err := json.Unmarshal([]byte(*only), &c); err != nil {
			log.Fatal(err)
		}
		worst = []outcome{run(d, c)}
	} else {
		worst = search(d, *seed, *mutations, *duration)
	}
	failed := false
	for _, o := range worst {
		failed = failed || o.share() > 1
		fmt.Println(o)
	}
	if failed {
		os.Exit(1)
	}
}

// search returns the most expensive case that it found for each kind of request.
func search(d door, seed uint64, mutations int, duration time.Duration) []outcome {
	random := rand.New(rand.NewPCG(seed, 0))
	kinds := d.kinds()
	worst := make([]outcome, len(kinds))
	tried := 0
	try := func(kind int, c shape) {
		c.Kind = kinds[kind]
		tried++
		if o := run(d, c); worst[kind].Kind == "" || o.share() > worst[kind].share() {
			worst[kind] = o
		}
	}
	for kind := range kinds {
		for _, c := range extremes {
			try(kind, c)
		}
	}
	for _, c := range dearest {
		if kind := slices.Index(kinds, c.Kind); kind >= 0 {
			try(kind, c)
		}
	}
	for range mutations {
		kind, rival := random.IntN(len(kinds)), random.IntN(len(kinds))
		if rankOf(kinds[rival]) < rankOf(kinds[kind]) {
			kind = rival
		}
		parent := extremes[random.IntN(len(extremes))]
		if rank := rankOf(kinds[kind]); rank < len(dearest) {
			parent = dearest[rank]
		}
		try(kind, parent.mutated(random))
	}
	for began := time.Now(); time.Since(began) < duration; {
		kind, rival := random.IntN(len(kinds)), random.IntN(len(kinds))
		if worst[rival].share() > worst[kind].share() {
			kind = rival
		}
		try(kind, worst[kind].mutated(random))
	}
	fmt.Printf("seed %d: %d cases\n", seed, tried)
	return worst
}

// rankOf is a kind's first place in dearest, or the length of that.
func rankOf(kind string) int {
	if rank := slices.IndexFunc(dearest, func(c shape) bool { return c.Kind == kind }); rank >= 0 {
		return rank
	}
	return len(dearest)
}
