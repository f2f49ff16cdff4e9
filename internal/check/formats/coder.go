package formats

import (
	"go/ast"
	"go/printer"
	"go/token"
	"go/types"
	"slices"
	"strconv"
	"strings"

	"tideline/internal/core/wire"
)

// coder is a function that turns values into bytes or back.
type coder struct {
	receiver   string
	statements []string
}

// more begins a statement that wire.Codec.More guards.
const more = "more:"

// extends reports whether it codes what an older one did, and nothing else but, if it may grow, fields that an older reader skips.
func (c coder) extends(old coder, mayGrow bool) bool {
	shared := min(len(old.statements), len(c.statements))
	isUnskipped := func(statement string) bool { return !mayGrow || !strings.HasPrefix(statement, more) }
	return slices.Equal(c.statements[:shared], old.statements) && !slices.ContainsFunc(c.statements[shared:], isUnskipped)
}

// statements spells out what some code does in the older format.
func (s *source) statements(list []ast.Stmt) (texts []string) {
	nested := func(list []ast.Stmt) string { return "{" + strings.Join(s.statements(list), ";") + "}" }
	for _, statement := range list {
		switch statement := statement.(type) {
		case nil:
		case *ast.BlockStmt:
			texts = append(texts, s.statements(statement.List)...)
		case *ast.IfStmt:
			texts = append(texts, s.statements([]ast.Stmt{statement.Init})...)
			otherwise := []ast.Stmt{statement.Else}
			if since := callOf("Since", statement.Cond); since != nil && formatIn(since.Args[0]) > s.format {
				texts = append(texts, s.statements(otherwise)...)
			} else if callOf("More", statement.Cond) != nil && statement.Else == nil {
				texts = append(texts, more+nested(statement.Body.List))
			} else {
				texts = append(texts, "if"+spell(statement.Cond)+nested(statement.Body.List)+nested(otherwise))
			}
		case *ast.RangeStmt:
			texts = append(texts, "range"+spell(statement.X)+nested(statement.Body.List))
		default:
			if !choosesByTag(statement) { // Tags are compared by themselves.
				texts = append(texts, spell(statement))
			}
		}
	}
	return texts
}

func choosesByTag(statement ast.Stmt) (found bool) {
	ast.Inspect(statement, func(node ast.Node) bool {
		clause, is := node.(*ast.CaseClause)
		found = found || is && len(clause.List) > 0 && strings.HasPrefix(types.ExprString(clause.List[0]), "tag")
		return !found
	})
	return found
}

func callOf(method string, expression ast.Expr) *ast.CallExpr {
	if call, is := expression.(*ast.CallExpr); is && strings.HasSuffix(types.ExprString(call.Fun), "."+method) {
		return call
	}
	return nil
}

// formatIn is 0 for anything but a number.
func formatIn(expression ast.Expr) wire.Format {
	number, _ := strconv.Atoi(types.ExprString(expression))
	return wire.Format(number)
}

// spell leaves out what moving code to another package would change.
func spell(node ast.Node) string {
	var text strings.Builder
	_ = printer.Fprint(&text, token.NewFileSet(), node) // It was parsed, so it can be printed.
	return strings.ToLower(strings.ReplaceAll(strings.Join(strings.Fields(text.String()), ""), "wire.", ""))
}
