package client_test

import (
	"testing"

	"tideline/client"
)

// In a busy process, the goroutine that has a client's lock may wait long for a processor.
func TestAClientThatIsHeldUpHoldsUpNoOther(t *testing.T) {
	var crowd []*client.Client
	for range 120 {
		log := patientClient(t, client.Config{Addrs: addrs})
		must(log.Append(t.Context(), client.Record{Stream: "crowd"}))
		crowd = append(crowd, log)
	}
	free := crowd[len(crowd)-1]
	for _, log := range crowd[:len(crowd)-1] {
		release := log.Hold()
		defer release()
	}
	for range 10 {
		if _, err := free.Append(t.Context(), client.Record{Stream: "crowd"}); err != nil {
			t.Fatal(err)
		}
	}
}
