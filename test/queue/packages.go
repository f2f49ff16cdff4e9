package main

import (
	"context"
	"regexp"
	"slices"
	"strings"
)

// The patterns here match a package's folder, or that and a test's name.
var (
	// inVirtualTime are the packages that read no real clock. test/cost counts work, and times nothing.
	inVirtualTime = regexp.MustCompile(`^(internal/(core|sim|tools/perf)|test/cost)(/|$)`)
	// withGoroutines are those of them that start a goroutine. The race detector would just make the rest ten times as slow.
	withGoroutines = regexp.MustCompile(`^(internal/core/state|internal/sim/shrink|internal/sim/sweep|test/cost)$`)
	// onDisk are the tests that keep their files on a real file system, because they are about syncs, direct I/O or devices.
	// Everywhere else a disk that other jobs keep busy would only add chance.
	onDisk = regexp.MustCompile(`^(internal/check/powerloss|internal/server/(anchor|archive|disk|host|mark)|internal/tools/bench/probe|test/releases) ` +
		`|Sync|Direct[^o]|PowerLoss|Anchor|Device|Disk|MountPoint|AllFiveKilled`)
)

// testPackage is a package that has tests.
type testPackage struct {
	module, folder string // Both from the root.
	startsReplicas bool
}

func (p testPackage) clock() clock {
	if inVirtualTime.MatchString(p.folder) && !p.startsReplicas {
		return virtualTime
	}
	return realTime
}

// testPackages also has those of the black-box check, which is a module of its own.
func testPackages(ctx context.Context) (packages []testPackage, err error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.Module.Path}} {{.TestImports}} {{.XTestImports}}{{end}}`
	for _, module := range []string{".", "test/promises"} {
		listed, err := output(ctx, module, nil, "go", "list", "-f", format, "./...")
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(listed) {
			words := strings.Fields(line)
			packages = append(packages, testPackage{
				module: module, folder: strings.TrimPrefix(module+strings.TrimPrefix(words[0], words[1]), "./"),
				startsReplicas: strings.Contains(line, "/localtest") || module != ".",
			})
		}
	}
	return packages, nil
}

// suite is one way to compile and run some packages' tests.
type suite struct {
	part    string
	tags    string
	hasRace bool
	// only names the packages that have tests with the tag, and those tests. Without it the suite has every test.
	only map[string]string
}

var suites = []suite{
	{part: "unit"},
	{part: "race", hasRace: true},
	{part: "clients", tags: "clients",
		only: map[string]string{
			"test/kafka": "^TestClient", "test/security": "^TestClientsOfOtherLanguages", "test": "^TestReadme", "test/languages": "Language",
		}},
	{part: "browser", tags: "browser", only: map[string]string{"test": "^TestLivePage", "internal/sim/diagram": "InBrowser"}},
}

func (s suite) packages(all []testPackage) []testPackage {
	return slices.DeleteFunc(slices.Clone(all), func(p testPackage) bool {
		return s.only != nil && s.only[p.folder] == "" || s.hasRace && p.clock() == virtualTime && !withGoroutines.MatchString(p.folder)
	})
}
