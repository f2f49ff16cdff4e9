package lint

import (
	"go/ast"
	"go/token"
	"go/types"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// pureImports are the only outside packages that pure code may import. impureUse narrows some of them.
var pureImports = []string{
	"bytes", "cmp", "container/heap", "container/list", "crypto/hmac", "crypto/sha256", "crypto/sha512", "hash",
	"encoding/binary", "encoding/hex", "errors", "fmt",
	"hash/crc32", "hash/fnv", "iter", "maps", "math", "math/bits", "math/rand/v2", "regexp", "regexp/syntax", "slices", "sort", "strconv",
	"strings", "time", "unicode", "unicode/utf8", "unicode/utf16",
	"github.com/twmb/franz-go/pkg/kbin", "github.com/twmb/franz-go/pkg/kmsg", // Kafka's messages, and nothing else.
	"github.com/zeebo/xxh3",
}

// pureFromOutside are the packages that pure code calls and that are not checked. The first is a function of its arguments,
// around libraries that pool their buffers. The second has no effect that a program can see. The third keys a hash at
// random, as a Go map does, and gives no way to see the order that results. The fourth is like the first.
var pureFromOutside = []string{
	"tideline/internal/core/base/compression", "tideline/internal/core/base/prefetch", "tideline/internal/core/base/slotindex",
	"tideline/internal/core/base/jsonline",
}

// mayUseFloats only converts whole numbers for Kafka's protocol, which every processor does alike. The other rules hold there.
const mayUseFloats = "tideline/internal/core/kafka/quotavalue"

// impureUse says why a name from an allowed package is not allowed, or returns "".
func impureUse(object types.Object) string {
	if object.Pkg() == nil || object.Parent() != object.Pkg().Scope() {
		return ""
	}
	_, isConstant := object.(*types.Const)
	_, isFunction := object.(*types.Func)
	name := object.Name()
	switch path := object.Pkg().Path(); {
	case path == "time" && !isConstant && name != "Duration":
		return "clock"
	case path == "math/rand/v2" && isFunction && !strings.HasPrefix(name, "New"):
		return "unseeded randomness"
	case path == "maps" && !slices.Contains([]string{"Clone", "Copy", "Equal"}, name):
		return "map order"
	case path == "fmt" && (strings.HasPrefix(name, "Print") || strings.HasPrefix(name, "Scan")):
		return "I/O"
	case path == "iter" && strings.HasPrefix(name, "Pull"):
		return "goroutine"
	}
	return ""
}

// purity finds what could make two runs from one seed differ, or let state outlive a simulated crash.
type purity struct {
	*packages.Package
	findings []finding
}

func checkPurity(loaded *packages.Package) []finding {
	p := &purity{Package: loaded}
	for _, file := range loaded.Syntax {
		ast.Inspect(file, func(node ast.Node) bool {
			if p.sortsMapKeys(node) {
				return false
			}
			p.checkStatement(node)
			p.checkWrites(node)
			if expression, ok := node.(ast.Expr); ok {
				p.checkExpression(expression)
			}
			return true
		})
	}
	return p.findings
}

func (p *purity) report(node ast.Node, rule string) {
	found := finding{p.Fset.Position(node.Pos()), rule}
	found.at.Column, found.at.Offset = 0, 0
	if !slices.Contains(p.findings, found) {
		p.findings = append(p.findings, found)
	}
}

// sortsMapKeys recognises slices.Sorted(maps.Keys(x)), the one way to visit a map in a fixed order.
func (p *purity) sortsMapKeys(node ast.Node) bool {
	argument := p.argumentOf(p.argumentOf(node, "slices.Sorted"), "maps.Keys")
	for {
		switch plain := argument.(type) {
		case *ast.SelectorExpr:
			argument = plain.X
		default:
			_, isName := argument.(*ast.Ident)
			return isName
		}
	}
}

func (p *purity) argumentOf(node ast.Node, function string) ast.Expr {
	if call, ok := node.(*ast.CallExpr); ok && types.ExprString(call.Fun) == function {
		return call.Args[0]
	}
	return nil
}

func (p *purity) checkStatement(node ast.Node) {
	switch node := node.(type) {
	case *ast.ImportSpec:
		if path, _ := strconv.Unquote(node.Path.Value); !isPure(path) && !slices.Contains(pureImports, path) {
			p.report(node, "import")
		}
	case *ast.GoStmt:
		p.report(node, "goroutine")
	case *ast.SelectStmt:
		p.report(node, "select")
	case *ast.RangeStmt:
		if canBeMap(p.TypesInfo.TypeOf(node.X)) {
			p.report(node, "map order")
		}
	}
}

// canBeMap looks through a type parameter to the types that it allows.
func canBeMap(t types.Type) bool {
	switch t := t.Underlying().(type) {
	case *types.Interface:
		return slices.ContainsFunc(slices.Collect(t.EmbeddedTypes()), canBeMap)
	case *types.Union:
		return slices.ContainsFunc(slices.Collect(t.Terms()), func(term *types.Term) bool { return canBeMap(term.Type()) })
	case *types.Map:
		return true
	}
	return false
}

func (p *purity) checkExpression(expression ast.Expr) {
	switch expression := expression.(type) {
	case *ast.Ident:
		object := p.TypesInfo.Uses[expression]
		if builtin, ok := object.(*types.Builtin); ok && strings.HasPrefix(builtin.Name(), "print") {
			p.report(expression, "I/O")
		} else if object != nil && impureUse(object) != "" {
			p.report(expression, impureUse(object))
		}
	case *ast.BasicLit:
		if expression.Kind == token.STRING && strings.Contains(expression.Value, "%p") {
			p.report(expression, "address")
		}
	}
	if t := p.TypesInfo.TypeOf(expression); t != nil {
		switch t := t.Underlying().(type) {
		case *types.Chan:
			p.report(expression, "channel")
		case *types.Basic:
			// Floating point differs between processors. An untyped constant is worked out exactly by the compiler.
			if t.Info()&(types.IsFloat|types.IsComplex) != 0 && t.Info()&types.IsUntyped == 0 {
				p.report(expression, "float")
			}
		}
	}
}

// checkWrites also reports taking a package variable's address, since a write through that could not be traced.
func (p *purity) checkWrites(node ast.Node) {
	var targets []ast.Expr
	switch node := node.(type) {
	case *ast.AssignStmt:
		targets = node.Lhs
	case *ast.IncDecStmt:
		targets = append(targets, node.X)
	case *ast.RangeStmt:
		targets = append(targets, node.Key, node.Value)
	case *ast.UnaryExpr:
		if node.Op == token.AND {
			targets = append(targets, node.X)
		}
	case *ast.CallExpr:
		if name, ok := node.Fun.(*ast.Ident); ok && slices.Contains([]string{"clear", "copy", "delete"}, name.Name) {
			targets = node.Args[:min(1, len(node.Args))]
		}
	case *ast.SelectorExpr:
		if selected := p.TypesInfo.Selections[node]; selected != nil && selected.Kind() == types.MethodVal {
			if _, byPointer := selected.Obj().(*types.Func).Signature().Recv().Type().(*types.Pointer); byPointer {
				targets = append(targets, node.X)
			}
		}
	}
	if slices.ContainsFunc(targets, p.isPackageVariable) {
		p.report(node, "write to a package variable")
	}
}

// isPackageVariable reports whether the expression is a package variable or any part of one.
func (p *purity) isPackageVariable(expression ast.Expr) bool {
	switch expression := ast.Unparen(expression).(type) {
	case *ast.Ident:
		variable, ok := p.TypesInfo.Uses[expression].(*types.Var)
		return ok && variable.Kind() == types.PackageVar
	case *ast.SelectorExpr:
		return p.isPackageVariable(expression.X) || p.isPackageVariable(expression.Sel)
	case *ast.IndexExpr:
		return p.isPackageVariable(expression.X)
	case *ast.SliceExpr:
		return p.isPackageVariable(expression.X)
	case *ast.StarExpr:
		return p.isPackageVariable(expression.X)
	}
	return false
}

func TestCoreIsPure(t *testing.T) {
	var pure []string
	for _, path := range goFiles(t) {
		if name := packageOf(path); isPure(name) && !slices.Contains(slices.Concat(pure, pureFromOutside), name) {
			pure = append(pure, name)
		}
	}
	if !slices.Contains(pure, "tideline/internal/core/replica") {
		t.Fatalf("the replica is not among the pure packages: %v", pure)
	}
	for _, loaded := range load(t, pure...) {
		for _, found := range checkPurity(loaded) {
			if loaded.PkgPath != mayUseFloats || found.rule != "float" {
				t.Errorf("%v is not allowed in a pure package", found)
			}
		}
	}
}

// Each line of the fixture that breaks a rule names it, and no other line may be reported.
func TestPurityRulesFire(t *testing.T) {
	fixture := load(t, "./internal/check/lint/testdata/impure")[0]
	source, err := os.ReadFile(fixture.GoFiles[0])
	if err != nil {
		t.Fatal(err)
	}
	reported := map[int]string{}
	for _, found := range checkPurity(fixture) {
		reported[found.at.Line] += found.rule
	}
	for i, line := range strings.Split(string(source), "\n") {
		if _, want, _ := strings.Cut(line, "// breaks: "); reported[i+1] != want {
			t.Errorf("line %d: reported %q, want %q: %s", i+1, reported[i+1], want, line)
		}
	}
}
