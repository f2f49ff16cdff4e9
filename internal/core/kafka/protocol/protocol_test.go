package protocol

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAClientNamesItselfEvenInAVersionThatIsTooNew(t *testing.T) {
	for _, version := range []int16{4, 5, 100} {
		sent := &kmsg.ApiVersionsRequest{Version: version, ClientSoftwareName: "kgo"}
		data := kmsg.NewRequestFormatter(kmsg.FormatterClientID("billing")).AppendRequest(nil, sent, 1)
		request, err := Decode(data)
		if err != nil || request.Body.(*kmsg.ApiVersionsRequest).ClientSoftwareName != "kgo" || request.Body.GetVersion() != version {
			t.Errorf("version %d is read as %+v, %v", version, request.Body, err)
		}
	}
}
