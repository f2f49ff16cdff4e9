// Package formats compares two releases' source, and finds changes to what is stored or sent that wait for no gate.
//
// It reads the code, since samples would reach few of the types and fewer of their branches. So it also finds a rewrite that
// leaves the bytes alone. Each finding has a mark, by which somebody who has made sure of that can pass it.
package formats

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"tideline/internal/core/wire"
)

// Finding is a change that the older release may not understand.
type Finding struct {
	// Mark names the function, type or constant, and its present content. It changes again when that does.
	Mark    string
	Problem string
}

// Compare takes two copies of the repository. The older one's newest format is the given one.
func Compare(older, newer fs.FS, format wire.Format) (findings []Finding, err error) {
	was, err := read(older, format)
	if err != nil {
		return nil, err
	}
	is, err := read(newer, format)
	if err != nil {
		return nil, err
	}
	c := comparison{was: was, is: is}
	c.compareCoders()
	c.compareTags(format)
	c.compareConstants()
	return c.findings, nil
}

type comparison struct {
	was, is  *source
	findings []Finding
}

func (c *comparison) report(name, content, problem string) {
	c.findings = append(c.findings, Finding{fmt.Sprintf("%s@%08x", name, wire.Checksum([]byte(content))), problem})
}

func sortedNames[T any](byName map[string]T) []string { return slices.Sorted(maps.Keys(byName)) }

// compareCoders leaves new ones alone, since only a changed one or a new tag can reach them.
func (c *comparison) compareCoders() {
	for _, name := range sortedNames(c.was.coders) {
		for _, old := range c.was.coders[name] {
			present := c.is.coders[name]
			if len(present) == 0 { // It may have been renamed.
				present = slices.Concat(slices.Collect(maps.Values(c.is.coders))...)
			}
			if !slices.ContainsFunc(present, func(now coder) bool { return now.extends(old, c.is.mayGrow(now.receiver)) }) {
				c.report(name, fmt.Sprint(c.is.coders[name]), "it codes other bytes than it did: put what is new under c.Since, or give it a new tag")
			}
		}
	}
}

func (c *comparison) compareTags(format wire.Format) {
	for _, name := range sortedNames(c.is.tags) {
		kind, isWrite := c.is.tags[name], c.is.writes[c.is.tags[name].receiver]
		first, isGated := c.is.firstFormats[kind.receiver]
		switch needsGate := kind.method != "messageTag" || isWrite; {
		case needsGate && kind != c.was.tags[name] && !isGated:
			c.report(name, kind.body, "it has a new tag, and so needs a FirstFormat method")
		case isGated && first != 0 && first <= format:
			c.report(name, kind.body, "the release before has it already, so delete its gate")
		}
	}
}

func (c *comparison) compareConstants() {
	enumerations := map[string]bool{}
	for _, name := range sortedNames(c.was.constants) {
		old, now := c.was.constants[name], c.is.constants[name]
		if enumerations[old.kind] = old.kind != ""; now.value != old.value {
			c.report(name, now.value, "it was "+old.value+", which stored data and older programs still take it for")
		}
	}
	for _, name := range sortedNames(c.is.constants) {
		if now := c.is.constants[name]; enumerations[now.kind] && c.was.constants[name].value == "" {
			c.report(name, now.value, "it is a new "+now.kind+": see that it waits for the new format, and that no older client is sent it")
		}
	}
}
