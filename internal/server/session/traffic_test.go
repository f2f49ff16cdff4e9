package session

import (
	"maps"
	"testing"

	"tideline/internal/core/wire"
	"tideline/internal/server/security"
	"tideline/internal/server/traffic"
)

func TestAKafkaClientsErrorsAreCounted(t *testing.T) {
	hub := newHub()
	s := hub.Open(security.Anyone, traffic.Kafka, func() {})
	s.Submit(write(wire.Route{ID: 1}, 1), write(wire.Route{ID: 2}, 1))
	reply(s, &wire.Result{ID: 1})
	reply(s, &wire.Result{ID: 2, Code: wire.Busy})
	reply(s, &wire.Catalog{ID: 3, Topics: []wire.TopicView{{Name: "secret", Denied: true}}})
	s.Receive(nil)
	callers, topics := hub.Traffic.Snapshot()
	got := callers[traffic.Caller{Protocol: traffic.Kafka}].Errors
	if !maps.Equal(got, map[string]uint64{"busy": 1, "denied": 1}) || topics["s"].Errors["busy"] != 1 {
		t.Errorf("counted %v and %v", callers, topics)
	}
}
