package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"strings"
	"testing"
)

const (
	fileLines     = 600
	functionLines = 80
)

// checkSize reads the file if source is nil.
func checkSize(t *testing.T, path string, source any) (findings []finding) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	limit := func(node ast.Node, kind string, lines, most int) {
		if lines > most {
			rule := fmt.Sprintf("this %s has %d lines, and the limit is %d", kind, lines, most)
			findings = append(findings, finding{files.Position(node.Pos()), rule})
		}
	}
	limit(file, "file", files.File(file.Pos()).LineCount(), fileLines)
	ast.Inspect(file, func(node ast.Node) bool {
		switch node.(type) {
		case *ast.FuncDecl, *ast.FuncLit:
			limit(node, "function", files.Position(node.End()).Line-files.Position(node.Pos()).Line+1, functionLines)
		}
		return true
	})
	return findings
}

func TestFilesAndFunctionsAreShort(t *testing.T) {
	for _, path := range goFiles(t) {
		for _, found := range checkSize(t, path, nil) {
			t.Error(found)
		}
	}
}

func TestSizeRulesFireJustBeyondTheirLimits(t *testing.T) {
	for excess := range 2 {
		body := strings.Repeat("\n", functionLines-1+excess)
		for kind, source := range map[string]string{
			"file":     "package p" + strings.Repeat("\n", fileLines+excess),
			"function": "package p\nfunc f() {" + body + "}",
			"literal":  "package p\nvar f = func() {" + body + "}",
		} {
			if findings := checkSize(t, "example.go", source); len(findings) != excess {
				t.Errorf("a %s that is %d over its limit gave %v", kind, excess, findings)
			}
		}
	}
}
