package bugs

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/fstest"

	"tideline/internal/sim/mutants/planted"
)

const sample = `package main

import "fmt"

const step = 1

type counter struct{}

func (counter) sum(_ string, terms ...int) (total int) {
	for _, term := range terms {
		total += term * step
	}
	return
}

func first[T any](all []T) T { return all[0] }

func main() { fmt.Print(counter{}.sum("", 1, 2), first([]int{7, 8})) }
`

func TestASchemaRunsOnlyTheBugThatIsSwitchedOn(t *testing.T) {
	module := t.TempDir()
	switcher, err := os.ReadFile("../planted/planted.go")
	if err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(module, fstest.MapFS{
		"go.mod":                  {Data: []byte("module tideline\ngo 1.24\n")},
		"internal/sample/main.go": {Data: []byte(sample)},
		"internal/sim/mutants/planted/planted.go": {Data: switcher},
	}); err != nil {
		t.Fatal(err)
	}
	schema := NewSchema(module)
	for name, edit := range map[string]Edit{
		"subtracts": {"sample", "total +=", "total -="},
		"forgets":   {"sample", "total +=", "total ="},
		"second":    {"sample", "all[0]", "all[1]"},
		"more":      {"sample", "1, 2", "1, 2, 3"},
		"constant":  {"sample", "step = 1", "step = 2"},
	} {
		if err := schema.Add(name, []Edit{edit}); err != nil || schema.Has(name) == (name == "constant") {
			t.Fatalf("%s: in the schema: %v, error: %v", name, schema.Has(name), err)
		}
	}
	overlay, err := Overlay(t.TempDir(), schema.Files())
	if err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(module, "program")
	if output, err := exec.Command("go", "build", "-C", module, "-overlay", overlay, "-o", program, "./internal/sample").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for name, want := range map[string]string{"": "3 7", "subtracts": "-3 7", "forgets": "2 7", "second": "3 8", "more": "6 7"} {
		command := exec.Command(program)
		command.Env = []string{planted.Variable + "=" + name}
		if got, err := command.Output(); err != nil || string(got) != want {
			t.Errorf("with %q it printed %q, and not %q (%v)", name, got, want, err)
		}
	}
}
