package bench

import (
	"os"
	"runtime/debug"
)

// tuneRuntime suits Go's runtime to the generator, unless its usual variables are set.
func tuneRuntime() {
	// One process stands for thousands, so a collection delays every client at once, which real clients never suffer.
	// More room than this would make them rarer still, but a virtual machine is slow to supply fresh memory.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
}
