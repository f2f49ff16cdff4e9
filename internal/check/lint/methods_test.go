package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// typeMethods bounds the functions that have all of a type's fields at hand. A type with more has several jobs.
// Give one of them a type with fields of its own, or better a package, as internal/core/state does.
const typeMethods = 100

// oversizedTypes were over that limit when it began to count more than methods. Each may have so many, and no more.
// Lower a figure when its type shrinks, and add no entry.
var oversizedTypes = map[string]int{
	"internal/core/caller.Caller":         240,
	"internal/core/caller.clock":          140,
	"internal/core/feed.Feed":             190,
	"internal/core/kafka/broker.Conn":     180,
	"internal/core/raft.Node":             500,
	"internal/core/replica.Replica":       230,
	"internal/core/replica.parts":         140,
	"internal/core/storage/upkeep.Upkeep": 180,
	"internal/server/api/web.door":        150,
	"internal/server/api/web.visit":       140,
	"internal/sim.world":                  230,
	"internal/sim/kafka.Clients":          140,
	"internal/sim/ledger.Ledger":          180,
	"internal/sim/plan.Plan":              120,
	"internal/sim/traffic.Traffic":        120,
	"test/promises.History":               530,
	"test/promises.cluster":               450,
	"test/promises.load":                  120,
}

// mostSlack keeps those figures near their types' sizes, without a change to this file for each function that goes.
const mostSlack = 40

// reach is what the functions of one package can get at.
type reach struct {
	own map[string]int // A type's methods, and the functions that take it first.
	// The methods of a struct that embeds a pointer to a type count for that type, since the struct only renames it.
	// A type that is embedded whole adds its own to the struct's.
	adds map[string][]string
}

func (r *reach) read(file *ast.File) {
	for _, declaration := range file.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok {
			first := function.Recv
			if first == nil {
				first = function.Type.Params
			}
			if len(first.List) > 0 {
				if name, isPointer := localType(first.List[0].Type); isPointer || function.Recv != nil {
					r.own[name]++
				}
			}
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		if spec, ok := node.(*ast.TypeSpec); ok {
			r.readEmbedded(spec)
		}
		return true
	})
}

func (r *reach) readEmbedded(spec *ast.TypeSpec) {
	fields, isStruct := spec.Type.(*ast.StructType)
	if !isStruct {
		return
	}
	for _, field := range fields.Fields.List {
		switch name, isPointer := localType(field.Type); {
		case len(field.Names) > 0 || name == "":
		case isPointer:
			r.adds[name] = append(r.adds[name], spec.Name.Name)
		default:
			r.adds[spec.Name.Name] = append(r.adds[spec.Name.Name], name)
		}
	}
}

// localType gives no name for a type of another package.
func localType(expression ast.Expr) (name string, isPointer bool) {
	switch e := expression.(type) {
	case *ast.StarExpr:
		name, _ = localType(e.X)
		return name, true
	case *ast.IndexExpr:
		return localType(e.X)
	case *ast.IndexListExpr:
		return localType(e.X)
	case *ast.Ident:
		return e.Name, false
	}
	return "", false
}

func (r *reach) count(name string, counted map[string]bool) (functions int) {
	if counted[name] {
		return 0
	}
	counted[name] = true
	for _, other := range r.adds[name] {
		functions += r.count(other, counted)
	}
	return functions + r.own[name]
}

func countMethods(files []*ast.File) map[string]int {
	r := reach{own: map[string]int{}, adds: map[string][]string{}}
	for _, file := range files {
		r.read(file)
	}
	counts := map[string]int{}
	for _, name := range slices.AppendSeq(slices.Collect(maps.Keys(r.own)), maps.Keys(r.adds)) {
		counts[name] = r.count(name, map[string]bool{})
	}
	delete(counts, "")
	return counts
}

func TestNoTypeHasTooManyMethods(t *testing.T) {
	packages := map[string][]*ast.File{}
	for _, path := range goFiles(t) {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		folder := strings.TrimPrefix(filepath.ToSlash(filepath.Dir(path)), root+"/")
		packages[folder] = append(packages[folder], file)
	}
	counts := map[string]int{}
	for folder, files := range packages {
		for name, count := range countMethods(files) {
			counts[folder+"."+name] = count
		}
	}
	for name, count := range counts {
		if most := max(typeMethods, oversizedTypes[name]); count > most {
			t.Errorf("%s has %d methods, with the functions that take it first and those that embedding adds, and the limit is %d", name, count, most)
		}
	}
	for name, most := range oversizedTypes {
		if counts[name] < most-mostSlack {
			t.Errorf("%s has shrunk to %d: lower its figure in oversizedTypes, or remove it", name, counts[name])
		}
	}
}

func TestMethodsAreCountedHoweverTheyAreWritten(t *testing.T) {
	for want, source := range []string{
		"type T struct{}; type view struct{ t *T }; func (view) a() {}; func b(int, *T) {}; func c(*other.T) {}",
		"func (*T) a() {}",
		"func (T[K]) a() {}; func b(*T[K], int) {}",
		"type view struct{ *T }; type inner struct{ *view }; func (view) a() {}; func (inner) b() {}; func (*T) c() {}",
		"type T struct{ part }; type part struct{ *T }; func (part) a() {}; func (part) b() {}; func c(*part) {}; func (T) d() {}",
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p;"+source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		if got := countMethods([]*ast.File{file})["T"]; got != want {
			t.Errorf("%q gives T %d, and not %d", source, got, want)
		}
	}
}
