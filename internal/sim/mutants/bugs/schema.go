package bugs

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"slices"
	"strings"
)

// Schema is source code that holds many bugs, of which the environment switches one on (see package planted). Mutation
// testing calls that a mutant schema. Building a program costs far more than running a seed, and this way it is built once.
//
// Each function that a bug changes is copied, with the change, and the original begins by calling the copy if that bug is on.
type Schema struct {
	root  string
	files map[string]*schemaFile
	names map[string]bool
}

type schemaFile struct {
	source
	switches map[*ast.FuncDecl]string // The statements that go before each changed function's own.
	copies   []string
}

// NewSchema returns a schema with no bugs. The root is the module's.
func NewSchema(root string) *Schema {
	return &Schema{root: root, files: map[string]*schemaFile{}, names: map[string]bool{}}
}

// Has reports whether the edits that were added under that name can be switched on.
func (s *Schema) Has(name string) bool { return s.names[name] }

// Add leaves out edits that change more than the bodies of functions, such as a constant. Those need a build of their own.
func (s *Schema) Add(name string, edits []Edit) error {
	changed, err := Apply(s.root, edits)
	if err != nil {
		return err
	}
	var additions []func()
	for _, path := range slices.Sorted(maps.Keys(changed)) {
		if s.files[path] == nil {
			original, err := readSource(path)
			if err != nil {
				return err
			}
			s.files[path] = &schemaFile{source: original, switches: map[*ast.FuncDecl]string{}}
		}
		file := s.files[path]
		edited, err := parseSource(path, changed[path])
		if err != nil || len(edited.Decls) != len(file.Decls) {
			return err
		}
		for i, declaration := range file.Decls {
			if file.of(declaration) == edited.of(edited.Decls[i]) {
				continue
			}
			before, _ := declaration.(*ast.FuncDecl)
			after, _ := edited.Decls[i].(*ast.FuncDecl)
			if before == nil || after == nil || file.signature(before) != edited.signature(after) {
				return nil
			}
			additions = append(additions, func() { file.add(name, before, edited.of(after.Body)) })
		}
	}
	for _, add := range additions {
		add()
	}
	s.names[name] = true
	return nil
}

// Files returns the text of each file that holds a bug, by path.
func (s *Schema) Files() map[string]string {
	texts := map[string]string{}
	for path, file := range s.files {
		if len(file.copies) > 0 {
			texts[path] = file.render()
		}
	}
	return texts
}

func (f *schemaFile) add(bug string, function *ast.FuncDecl, body string) {
	name := fmt.Sprintf("planted%d%s", len(f.copies), function.Name.Name)
	// The line directive makes the compiler's errors name the bug.
	f.copies = append(f.copies, fmt.Sprintf("\n//line %s:1\n%s%s%s%s\n", bug,
		f.between(function.Pos(), function.Name.Pos()), name, f.between(function.Name.End(), function.Body.Pos()), body))

	call := name
	if function.Recv != nil {
		call = arguments(function.Recv) + "." + name
	}
	if function.Type.TypeParams != nil {
		call += "[" + arguments(function.Type.TypeParams) + "]"
	}
	call += "(" + arguments(function.Type.Params) + ")"
	if function.Type.Results == nil {
		call += "; return"
	} else {
		call = "return " + call
	}
	f.switches[function] += fmt.Sprintf(" if planted.Name == %q { %s };", bug, call)
}

// render adds no line before the copies, so that a panic's line numbers stay those of the real file.
func (f *schemaFile) render() string {
	splices := []splice{{f.Name.End(), f.Name.End(), `; import "tideline/internal/sim/mutants/planted"`}}
	for function, switches := range f.switches {
		splices = slices.Concat(splices, parameters(function.Recv), parameters(function.Type.Params))
		splices = append(splices, splice{function.Body.Lbrace + 1, function.Body.Lbrace + 1, switches})
	}
	slices.SortFunc(splices, func(a, b splice) int { return cmp.Compare(a.from, b.from) })
	var text strings.Builder
	done := f.FileStart
	for _, s := range splices {
		text.WriteString(f.between(done, s.from) + s.text + " ")
		done = s.to
	}
	return text.String() + f.between(done, f.FileEnd) + strings.Join(f.copies, "")
}

// splice replaces a range of a file.
type splice struct {
	from, to token.Pos
	text     string
}

// parameters gives each parameter a name, so that it can be passed on. One that has a name keeps it.
func parameters(list *ast.FieldList) (names []splice) {
	if list == nil {
		return nil
	}
	for _, field := range list.List {
		if len(field.Names) == 0 {
			names = append(names, splice{field.Pos(), field.Pos(), fmt.Sprint("unnamed", field.Pos())})
		}
		for _, name := range field.Names {
			text := name.Name
			if text == "_" {
				text = fmt.Sprint("unnamed", name.Pos())
			}
			names = append(names, splice{name.Pos(), name.End(), text})
		}
	}
	return names
}

func arguments(list *ast.FieldList) string {
	var names []string
	for _, name := range parameters(list) {
		names = append(names, name.text)
	}
	if len(names) > 0 {
		if _, variadic := list.List[len(list.List)-1].Type.(*ast.Ellipsis); variadic {
			names[len(names)-1] += "..."
		}
	}
	return strings.Join(names, ", ")
}

// source is a parsed file and its text.
type source struct {
	*ast.File
	text string
}

func readSource(path string) (source, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return source{}, err
	}
	return parseSource(path, string(text))
}

func parseSource(path, text string) (source, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	return source{file, text}, err
}

func (s source) between(from, to token.Pos) string { return s.text[from-s.FileStart : to-s.FileStart] }
func (s source) of(node ast.Node) string           { return s.between(node.Pos(), node.End()) }
func (s source) signature(f *ast.FuncDecl) string  { return s.between(f.Pos(), f.Type.End()) }
