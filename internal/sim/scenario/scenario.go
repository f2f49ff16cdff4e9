// Package scenario holds the hand-written plans. Each file in plans/ is a story with expectations: a row of the design's
// table "Coming back", a failure that must not return, or the case of a planted bug. The tests run each under several seeds.
package scenario

import (
	"embed"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"tideline/internal/sim/plan"
)

//go:embed plans/*.plan
var files embed.FS

// Names lists the scenarios, in order.
func Names() []string {
	names, _ := fs.Glob(files, "plans/*.plan") // The pattern is well formed.
	for i, name := range names {
		names[i] = strings.TrimSuffix(path.Base(name), ".plan")
	}
	return names
}

// Load returns a scenario's plan.
func Load(name string) (*plan.Plan, error) {
	text, err := files.ReadFile("plans/" + name + ".plan")
	if err != nil {
		return nil, fmt.Errorf("there is no scenario %q, only these:\n  %s", name, strings.Join(Names(), "\n  "))
	}
	return plan.Parse(string(text))
}
