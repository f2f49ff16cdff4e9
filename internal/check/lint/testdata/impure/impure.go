// Package impure breaks each rule of purity, beside code that looks similar and is allowed.
package impure

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	_ "net" // breaks: import
	_ "os"  // breaks: import
	"slices"
	_ "sync" // breaks: import
	"time"
	_ "unsafe" // breaks: import

	"tideline/internal/core/wire"
	_ "tideline/internal/net/queue" // breaks: import
)

var (
	counter int
	table   = map[int]int{}
	nested  struct{ list []int }
	shared  = rand.New(rand.NewPCG(1, 2))
)

func concurrency(sequence iter.Seq[int]) {
	go func() {}()      // breaks: goroutine
	iter.Pull(sequence) // breaks: goroutine
	_ = make(chan int)  // breaks: channel
	select {}           // breaks: select
}

func world(seeded *rand.Rand) {
	_ = time.Now()          // breaks: clock
	time.Sleep(time.Second) // breaks: clock
	_ = (3 * time.Second).Round(time.Duration(1)).Milliseconds()
	_ = rand.IntN(2) // breaks: unseeded randomness
	_ = seeded.IntN(2)
	fmt.Println()                 // breaks: I/O
	println()                     // breaks: I/O
	_ = fmt.Sprintf("%p", seeded) // breaks: address
	_ = fmt.Sprintf("%d", counter)
}

func order[M ~map[int]int](plain map[int]int, generic M) {
	for range plain { // breaks: map order
	}
	for range generic { // breaks: map order
	}
	for range maps.Values(plain) { // breaks: map order
	}
	_ = slices.Collect(maps.Keys(plain)) // breaks: map order
	for range slices.Sorted(maps.Keys(plain)) {
	}
	plain[1] = maps.Clone(plain)[2]
}

func arithmetic(seeded *rand.Rand, wait time.Duration) {
	_ = float64(counter) / 2  // breaks: float
	_ = int(seeded.Float64()) // breaks: float
	_ = int(wait.Seconds())   // breaks: float
	_ = math.MaxInt32 + counter
}

func memory() {
	counter++               // breaks: write to a package variable
	table[1] = 2            // breaks: write to a package variable
	delete(table, 1)        // breaks: write to a package variable
	nested.list[0] = 1      // breaks: write to a package variable
	_ = &counter            // breaks: write to a package variable
	_ = shared.Uint64()     // breaks: write to a package variable
	wire.ErrMalformed = nil // breaks: write to a package variable
	local := counter + table[1]
	local++
	_ = wire.ErrMalformed.Error()
}
