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

func TestAClientThatIsTooNewMustAskAgainAndSoLearnsTheFeatures(t *testing.T) {
	refusal := Versions(&kmsg.ApiVersionsRequest{Version: 100}).(*kmsg.ApiVersionsResponse)
	if refusal.ErrorCode != UnsupportedVersion || len(refusal.ApiKeys) != 1 || refusal.ApiKeys[0].ApiKey != kmsg.ApiVersions.Int16() {
		t.Fatalf("the refusal has code %d, and lists %v", refusal.ErrorCode, refusal.ApiKeys)
	}
	answer := Versions(&kmsg.ApiVersionsRequest{Version: refusal.ApiKeys[0].MaxVersion}).(*kmsg.ApiVersionsResponse)
	if answer.ErrorCode != None || len(answer.FinalizedFeatures) == 0 {
		t.Errorf("the second request gets code %d, and the features %v", answer.ErrorCode, answer.FinalizedFeatures)
	}
}
