package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	issueRow = regexp.MustCompile(`(?m)\| ([A-Za-z-]+[0-9]+[a-z]?) \|([^|]*)\|$`)
	testName = regexp.MustCompile("`(Test\\w+)`")
)

// listedBugs gives "ID TestName" for each test in docs/known-issues.md, and the ID alone for a row that has none
// and does not say so.
func listedBugs(page string) (pairs []string) {
	for _, row := range issueRow.FindAllStringSubmatch(page, -1) {
		tests := testName.FindAllStringSubmatch(row[2], -1)
		if len(tests) == 0 && row[2] != " none yet " {
			pairs = append(pairs, row[1])
		}
		for _, test := range tests {
			pairs = append(pairs, row[1]+" "+test[1])
		}
	}
	return pairs
}

// markedBugs gives "ID TestName" for each use of package knownbug. It reads the file if source is nil.
func markedBugs(t *testing.T, path string, source any) (pairs []string) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for _, declaration := range file.Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if !ok {
			continue
		}
		ast.Inspect(function, func(node ast.Node) bool {
			if id, ok := markOf(node); ok {
				pairs = append(pairs, id+" "+function.Name.Name)
			}
			return true
		})
	}
	return pairs
}

func markOf(node ast.Node) (id string, ok bool) {
	call, ok := node.(*ast.CallExpr)
	if !ok || len(call.Args) != 2 {
		return "", false
	}
	selector, ok := call.Fun.(*ast.SelectorExpr)
	if !ok || fmt.Sprint(selector.X) != "knownbug" {
		return "", false
	}
	literal, ok := call.Args[1].(*ast.BasicLit)
	if !ok {
		return "(an ID that is no literal)", true
	}
	return strings.Trim(literal.Value, `"`), true
}

func compareBugs(listed, marked []string) (differences []string) {
	for _, pair := range listed {
		if !slices.Contains(marked, pair) {
			differences = append(differences, pair+" is in docs/known-issues.md, but has no marked test")
		}
	}
	for _, pair := range marked {
		if !slices.Contains(listed, pair) {
			differences = append(differences, pair+" is marked, but is not in docs/known-issues.md")
		}
	}
	return differences
}

func TestKnownIssuesAreTheMarkedTests(t *testing.T) {
	page, err := os.ReadFile(root + "/docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	var marked []string
	for _, path := range goFiles(t) {
		marked = append(marked, markedBugs(t, path, nil)...)
	}
	for _, difference := range compareBugs(listedBugs(string(page)), marked) {
		t.Error(difference)
	}
}

func TestKnownIssuesRuleFires(t *testing.T) {
	marked := markedBugs(t, "example.go", `package p
		func TestListed(t *testing.T)   { knownbug.Expect(t, "L1") }
		func TestUnlisted(t *testing.T) { knownbug.Sometimes(t, "L2") }`)
	listed := listedBugs("# Known issues\n| a | L1 | `TestListed` |\n| b | L3 | `TestGone` |\n| c | L4 | |\n| d | L5 | none yet |\n")
	if differences := compareBugs(listed, marked); len(differences) != 3 {
		t.Errorf("want L2, L3 and L4, and got %q", differences)
	}
}
