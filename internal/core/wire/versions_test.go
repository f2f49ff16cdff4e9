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

func TestOnlyTheEndsOfAnEnvelopeOfALaterFormatAreDecoded(t *testing.T) {
	later := &Envelope{Format: NewestFormat + 1, From: 2, To: 3, Term: 9, Body: &Fetch{}}
	got, err := Decode(Encode(nil, &grown{later, "anything"}))
	if envelope, _ := got.(*Envelope); err != nil || envelope.Format != later.Format || envelope.From != 2 || envelope.To != 3 || envelope.Term != 0 {
		t.Errorf("it came back as %+v, %v", got, err)
	}
}

// gainer has a field of the format after BaseFormat.
type gainer struct{ added uint8 }

func (g *gainer) Fields(c *Codec) {
	if c.Since(BaseFormat + 1) {
		Uint(c, &g.added)
	}
}

func TestAGatedFieldIsWrittenOnlyWhereItsFormatIsStated(t *testing.T) {
	value := &gainer{7}
	if len(Marshal(nil, value))+len(MarshalVersion(nil, BaseFormat, value)) != 0 || len(MarshalVersion(nil, BaseFormat+1, value)) != 1 {
		t.Error("the gate does not hold")
	}
}
