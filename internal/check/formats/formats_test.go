package formats

import (
	"strings"
	"testing"
	"testing/fstest"
)

const release = `package wire
type Action uint8
const ( Open Action = iota; Close )
const tagPong, tagTrim, tagTrimRequest, frameTermAt = 1, 2, 3, 24
type Route struct{}
type TrimRequest struct{ Route }
func (*Pong) messageTag() uint8 { return tagPong }
func (*TrimRequest) messageTag() uint8 { return tagTrimRequest }
func (*Trim) commandTag() uint8 { return tagTrim }
func (p *Pong) Fields(c *Codec) { Uint(c, &p.ID); Uint(c, &p.Term) }
func (t *Trim) Fields(c *Codec) { Uint(c, &t.Before) }
func (r *TrimRequest) Fields(c *Codec) { Uint(c, &r.Stream) }
func (r *row) fields(c *Codec) { c.Flags(&r.a, &r.b) }
func (f Frame) Term() uint64 { return binary.LittleEndian.Uint64(f[frameTermAt:]) }
func codeCommand(c *Codec) { switch tag { case tagTrim: } }
var storedSince = [...]Format{2, 5}
// The end.
`

func TestOnlyAChangeWithoutAGateIsFound(t *testing.T) {
	const end, newCommand = "// The end.", "func (*Split) commandTag() uint8 { return 4 }\n"
	for name, change := range map[string]struct{ old, new, found string }{
		"nothing":                        {},
		"a comment":                      {"Uint(c, &p.ID);", "Uint(c, &p.ID) // Why.\n", ""},
		"an export":                      {"fields(c *Codec) { c.Flags(&r.a, &r.b)", "Fields(c *wire.Codec) { c.Flags(&r.A, &r.B)", ""},
		"a renamed type":                 {"(r *row)", "(r *line)", ""},
		"a field":                        {"&p.Term)", "&p.Term); Uint(c, &p.Zone)", "pong.fields"},
		"a gated field":                  {"Uint(c, &p.ID);", "if Uint(c, &p.ID); c.Since(8) { Uint(c, &p.Zone) };", ""},
		"a field under an old gate":      {"&p.Term)", "&p.Term); if c.Since(7) { Uint(c, &p.Zone) }", "pong.fields"},
		"a gated replacement":            {"Uint(c, &p.Term)", "if c.Since(8) { Int(c, &p.Term) } else { Uint(c, &p.Term) }", ""},
		"a message that grows":           {"&p.Term)", "&p.Term); if c.More() { Uint(c, &p.Zone) }", ""},
		"one that grows in the middle":   {"&p.ID);", "&p.ID); if c.More() { Uint(c, &p.Zone) };", "pong.fields"},
		"a command that grows":           {"&t.Before)", "&t.Before); if c.More() { Uint(c, &t.Zone) }", "trim.fields"},
		"a write that grows":             {"&r.Stream)", "&r.Stream); if c.More() { Uint(c, &r.Zone) }", "trimrequest.fields"},
		"two fields swapped":             {"&p.ID); Uint(c, &p.Term", "&p.Term); Uint(c, &p.ID", "pong.fields"},
		"a field dropped":                {"; Uint(c, &p.Term)", "", "pong.fields"},
		"a flag":                         {"&r.b", "&r.b, &r.c", "row.fields"},
		"a fixed layout":                 {"LittleEndian", "BigEndian", "frame.term"},
		"an offset in one":               {"24", "32", "frameTermAt"},
		"another tag":                    {"1, 2, 3", "1, 9, 3", "tagTrim"},
		"a value of an enumeration":      {"; Close", "; Close; Reopen", "Reopen"},
		"a part of the state":            {"2, 5}", "2, 5, 7}", "storedSince"},
		"a gated part":                   {"2, 5}", "2, 5, 8}", ""},
		"a command":                      {end, newCommand, "Split.commandTag"},
		"a gated command":                {end, newCommand + "func (*Split) FirstFormat() Format { return 8 }", ""},
		"its case in the decoder":        {"case tagTrim:", "case tagTrim: case tagSplit:", ""},
		"a second tag for a command":     {"return tagTrim }", "return tagTrim + 9 }", "Trim.commandTag"},
		"a write":                        {end, "type Ask struct{ Route }; func (*Ask) messageTag() uint8 { return 4 }", "Ask.messageTag"},
		"a request that stays at a node": {end, "func (*Ask) messageTag() uint8 { return 4 }", ""},
		"a gate of the release before":   {end, "func (*Trim) FirstFormat() Format { return 7 }", "Trim.commandTag"},
	} {
		tree := func(text string) fstest.MapFS { return fstest.MapFS{wireFolder + "/all.go": {Data: []byte(text)}} }
		if !strings.Contains(release, change.old) {
			t.Fatalf("%s changes nothing", name)
		}
		findings, err := Compare(tree(release), tree(strings.Replace(release, change.old, change.new, 1)), 7)
		var found []string
		for _, finding := range findings {
			found = append(found, strings.Split(finding.Mark, "@")[0])
		}
		if err != nil || strings.Join(found, " ") != change.found {
			t.Errorf("%s: found %v, %v; want %q", name, findings, err, change.found)
		}
	}
}
