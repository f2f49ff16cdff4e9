package formats

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path"
	"slices"
	"strings"

	"tideline/internal/core/wire"
)

const wireFolder = "internal/core/wire"

// storingFolders have all the code that lays bytes out by hand. Code that uses a wire.Codec is looked for in all of the product.
var storingFolders = []string{wireFolder, "internal/core/state", "internal/core/storage", "internal/server/anchor", "internal/server/mark"}

// source is what one release's code says of its formats. Names have no package, so that code may move.
type source struct {
	format       wire.Format // What is gated by a later one is left out.
	coders       map[string][]coder
	tags         map[string]tagMethod
	writes       map[string]bool
	firstFormats map[string]wire.Format // 0 if it depends on the value.
	constants    map[string]constant
}

type tagMethod struct{ receiver, method, body string }

// constant is a tag, an offset in a fixed layout, or a value of the enumeration that kind names.
type constant struct{ kind, value string }

func read(tree fs.FS, format wire.Format) (*source, error) {
	s := &source{
		format: format, coders: map[string][]coder{}, tags: map[string]tagMethod{}, writes: map[string]bool{},
		firstFormats: map[string]wire.Format{}, constants: map[string]constant{},
	}
	files := token.NewFileSet()
	var ofWire []*ast.File
	err := fs.WalkDir(tree, "internal", func(name string, _ fs.DirEntry, err error) error {
		isProduct := strings.HasPrefix(name, "internal/core/") || strings.HasPrefix(name, "internal/server/")
		if err != nil || !isProduct || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(files, name, text, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		if path.Dir(name) == wireFolder {
			ofWire = append(ofWire, file)
		}
		isStoring := slices.ContainsFunc(storingFolders, func(folder string) bool { return strings.HasPrefix(name, folder+"/") })
		for _, declaration := range file.Decls {
			if function, is := declaration.(*ast.FuncDecl); is && function.Body != nil {
				s.addFunction(function, isStoring)
			} else {
				s.addParts(declaration)
			}
		}
		return nil
	})
	s.addWire(files, ofWire)
	return s, err
}

func (s *source) addFunction(function *ast.FuncDecl, isStoring bool) {
	name, receiver := function.Name.Name, ""
	if function.Recv != nil {
		receiver, _, _ = strings.Cut(strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*"), "[")
	}
	key := strings.TrimPrefix(receiver+"."+name, ".")
	switch {
	case name == "commandTag" || name == "bodyTag" || name == "messageTag":
		s.tags[key] = tagMethod{receiver, name, strings.Join(s.statements(function.Body.List), " ")}
	case name == "FirstFormat":
		if only, is := function.Body.List[0].(*ast.ReturnStmt); is {
			s.firstFormats[receiver] = formatIn(only.Results[0])
		} else {
			s.firstFormats[receiver] = 0
		}
	case mentions(function.Type, "Codec") || receiver == "Codec" || isStoring && mentions(function.Body, "binary"):
		key = strings.ToLower(key)
		s.coders[key] = append(s.coders[key], coder{receiver, s.statements(function.Body.List)})
	}
}

// addParts takes the list of the formats that first had each of the state's parts, which its coder goes by.
func (s *source) addParts(declaration ast.Decl) {
	const name = "storedSince"
	if !mentions(declaration, name) {
		return
	}
	ast.Inspect(declaration, func(node ast.Node) bool {
		if list, is := node.(*ast.CompositeLit); is {
			older := slices.DeleteFunc(slices.Clone(list.Elts), func(first ast.Expr) bool { return formatIn(first) > s.format })
			s.coders[name] = []coder{{statements: []string{fmt.Sprint(len(older), " parts")}}}
		}
		return true
	})
}

func mentions(node ast.Node, name string) (found bool) {
	ast.Inspect(node, func(node ast.Node) bool {
		identifier, is := node.(*ast.Ident)
		found = found || is && identifier.Name == name
		return !found
	})
	return found
}

// addWire checks types only to work constants out, which takes none of the imports.
func (s *source) addWire(files *token.FileSet, ofWire []*ast.File) {
	checker := types.Config{IgnoreFuncBodies: true, Error: func(error) {}}
	checked, _ := checker.Check("wire", files, ofWire, nil)
	for _, name := range checked.Scope().Names() {
		switch object := checked.Scope().Lookup(name).(type) {
		case *types.TypeName:
			route, _, _ := types.LookupFieldOrMethod(object.Type(), true, checked, "Route")
			s.writes[name] = route != nil
		case *types.Const:
			if named, is := object.Type().(*types.Named); is && named.Obj().Name() != "Format" {
				s.constants[name] = constant{named.Obj().Name(), object.Val().ExactString()}
			} else if strings.HasPrefix(name, "tag") || strings.HasPrefix(name, "flag") || strings.HasSuffix(name, "At") {
				s.constants[name] = constant{value: object.Val().ExactString()}
			}
		}
	}
}

// mayGrow reports whether a type ends its message, as wire.Codec.More needs.
func (s *source) mayGrow(receiver string) bool {
	has := func(method string) bool { return s.tags[receiver+"."+method].method != "" }
	return (has("messageTag") || has("bodyTag")) && !has("commandTag") && !s.writes[receiver] && receiver != "Result"
}
