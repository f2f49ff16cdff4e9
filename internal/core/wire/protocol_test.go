package wire

import (
	"bytes"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

// record adds today's messages to those that must be understood for good. It is off since only a release does that: see test/previous/pin.
var record = flag.Bool("record", false, "add the clients' messages to testdata/protocol.txt")

// The record has each message of each release, with every field set. No line of it may ever change.
func TestClientsMessagesOnlyGrow(t *testing.T) {
	const path = "testdata/protocol.txt"
	text, err := os.ReadFile(path)
	if *record {
		for _, message := range everyMessage() {
			switch line := fmt.Appendf(nil, "%T %x\n", message, Encode(nil, message)); message.(type) {
			case *Envelope, *PeerHello, *Voucher:
			default:
				if !bytes.Contains(text, line) {
					text = append(text, line...)
				}
			}
		}
		err = os.WriteFile(path, text, 0o644)
	}
	if err != nil || len(text) == 0 {
		t.Fatal("there is no record:", err)
	}
	for line := range strings.Lines(string(text)) {
		name, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
		sent, _ := hex.DecodeString(digits) // Its checksum shows any damage.
		message, err := Decode(sent)
		if err != nil {
			t.Errorf("a %s of an earlier release is refused: %v", name, err)
			continue
		}
		added, isKept := bytes.CutPrefix(Encode(nil, message)[MessageHeaderBytes:], sent[MessageHeaderBytes:])
		if !isKept || len(added) > 0 && !mayIgnore(message, added) {
			t.Errorf("an earlier release could not read a %s", name)
		}
	}
}
