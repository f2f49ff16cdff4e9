package wire

import (
	"bytes"
	"testing"
)

// grown is a message as a later release would have it.
type grown struct {
	Message
	added string
}

func (g *grown) Fields(c *Codec) {
	if g.Message.Fields(c); c.More() {
		c.Text(&g.added)
	}
}

func TestAnUnknownFieldIsIgnoredUnlessARequestSetsIt(t *testing.T) {
	for _, message := range everyMessage() {
		for _, added := range []string{"", "set"} {
			wantTaken := true
			switch message.(type) {
			case Write, *Result:
				wantTaken = false
			case *Hello, *Ping:
			case *Voucher:
				wantTaken = added == ""
			default:
				_, notARequest := CheckRequest(Encode(nil, message))
				wantTaken = notARequest != nil || added == ""
			}
			got, err := Decode(Encode(nil, &grown{message, added}))
			if (err == nil) != wantTaken || err == nil && !bytes.Equal(Encode(nil, got), Encode(nil, message)) {
				t.Errorf("a %T with the field %q came back as %+v, %v", message, added, got, err)
			}
		}
	}
}

func TestAnAddedFieldIsZeroFromASenderThatLacksIt(t *testing.T) {
	fresh := func(tag uint8) Message { return &grown{Message: freshMessage(tag)} }
	for _, message := range everyMessage() {
		for want, sent := range map[string]Message{"": message, "set": &grown{message, "set"}} {
			got, err := new(Coder).decode(Encode(nil, sent), fresh)
			if err != nil || !bytes.Equal(Encode(nil, got), Encode(nil, &grown{message, want})) {
				t.Errorf("a %T with the field %q came back as %+v, %v", message, want, got, err)
			}
		}
	}
}
