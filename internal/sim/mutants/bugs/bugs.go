// Package bugs is the catalogue of planted bugs, and plants them as build overlays, so that production code has no
// switches for them. Each .toml file here holds the bugs of one area:
//
//	[[bug]]
//	name = "early-self-ack"
//	what = "The leader counts its own copy before its fsync."
//	source = "etcd#14370"
//	[[bug.edit]]
//	in = "core/raft"
//	old = "self, l.storage.Durable(),"
//	new = "self, l.log.Last().End,"
//
// An edit names a package under internal/, and text that occurs there exactly once. Keep that text short, so that it
// survives changes around it. A bug that a second defence makes harmless names that defence in masked_by, and has
// [[bug.unmask]] edits that take it away.
package bugs

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Bug is one mistake that somebody could make.
type Bug struct {
	Area     string `toml:"-"`
	Name     string `toml:"name"`
	What     string `toml:"what"`
	Source   string `toml:"source"` // Where it was once real, if it was.
	Edits    []Edit `toml:"edit"`
	MaskedBy string `toml:"masked_by"`
	Unmask   []Edit `toml:"unmask"`
	// Scenario is the plan whose seeds hunt it, if drawn plans seldom reach its case.
	Scenario string `toml:"scenario"`
}

// Edit replaces some text in a package. Any run of white space in Old matches any other.
type Edit struct {
	In  string `toml:"in"`
	Old string `toml:"old"`
	New string `toml:"new"`
}

// NoAssertions turns off the assertions that production code keeps.
var NoAssertions = Edit{In: "core/base/assert", Old: "if !holds {", New: "if false {"}

//go:embed *.toml
var files embed.FS

// Load returns every bug, by area.
func Load() (all []Bug, err error) {
	names, _ := fs.Glob(files, "*.toml") // The pattern is well formed.
	for _, name := range names {
		text, err := files.ReadFile(name)
		if err != nil {
			return nil, err
		}
		var area struct {
			Bugs []Bug `toml:"bug"`
		}
		if err := toml.NewDecoder(strings.NewReader(string(text))).DisallowUnknownFields().Decode(&area); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		for _, bug := range area.Bugs {
			bug.Area = strings.TrimSuffix(name, ".toml")
			all = append(all, bug)
		}
	}
	return all, nil
}

// Apply returns the text of each file that the edits change, by path. The root is the module's.
func Apply(root string, edits []Edit) (changed map[string]string, err error) {
	changed = map[string]string{}
	for _, edit := range edits {
		if err := edit.apply(root, changed); err != nil {
			return nil, err
		}
	}
	return changed, nil
}

func (e Edit) apply(root string, changed map[string]string) error {
	paths, err := filepath.Glob(filepath.Join(root, "internal", e.In, "*.go"))
	if err != nil {
		return err
	}
	old, found := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(e.Old)), `\s+`)), 0
	for _, path := range paths {
		text, edited := changed[path]
		if !edited {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			text = string(content)
		}
		if count := len(old.FindAllStringIndex(text, -1)); count > 0 && !strings.HasSuffix(path, "_test.go") {
			found, changed[path] = found+count, old.ReplaceAllLiteralString(text, e.New)
		}
	}
	if found != 1 {
		return fmt.Errorf("the text %q must occur once in internal/%s, and occurs %d times. If you have changed that "+
			"code, change the edit in internal/sim/mutants/bugs so that it makes the same mistake there", e.Old, e.In, found)
	}
	return nil
}

// Overlay writes the changed files into a folder, and returns the argument for go build's -overlay flag.
func Overlay(folder string, changed map[string]string) (string, error) {
	replace := map[string]string{}
	for path, text := range changed {
		replace[path] = filepath.Join(folder, strconv.Itoa(len(replace))+".go")
		if err := os.WriteFile(replace[path], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	description, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay := filepath.Join(folder, "overlay.json")
	return overlay, os.WriteFile(overlay, description, 0o644)
}
