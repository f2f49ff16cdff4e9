package broker

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

type fakeNames struct {
	byHash  map[[8]byte]string
	tooMany bool
}

func (n *fakeNames) Find(hash [8]byte) string       { return n.byHash[hash] }
func (n *fakeNames) Note(hash [8]byte, name string) { n.byHash[hash] = name }
func (n *fakeNames) AreTooMany() bool               { return n.tooMany }
func (n *fakeNames) NoteTooMany()                   { n.tooMany = true }

func fetchByID(name string) *kmsg.FetchRequest {
	beforeTheStart := []kmsg.FetchRequestTopicPartition{{FetchOffset: -1}} // So the answer comes at once.
	return &kmsg.FetchRequest{Version: 13, Topics: []kmsg.FetchRequestTopic{{TopicID: protocol.TopicID(name, 0), Partitions: beforeTheStart}}}
}

func TestADoorsNamesServeOnlyThoseWhoMaySeeThem(t *testing.T) {
	const unlisted = "secret"
	names := &fakeNames{byHash: map[[8]byte]string{protocol.NameInID(protocol.TopicID(unlisted, 0)): unlisted}}
	for want, prefix := range map[protocol.Code]string{protocol.OffsetOutOfRange: unlisted, protocol.UnknownTopicID: "t"} {
		client := newFakeNode(t, 2, 0).connect()
		client.conversation.config.TopicNames, client.conversation.config.Rights = names, &access.Rights{Read: []string{prefix}}
		if code := client.ask(fetchByID(unlisted)).(*protocol.Fetched).Topics[0].Partitions[0].Code; code != want {
			t.Errorf("a reader of %q got code %d", prefix, code)
		}
	}
}

func TestADoorWithTooManyTopicsAsksForNames(t *testing.T) {
	names, client := &fakeNames{byHash: map[[8]byte]string{}}, newFakeNode(t, 2, 0).connect()
	c := client.conversation
	c.config.TopicNames = names
	c.FromClient(client.now, protocol.Request{Body: fetchByID("last")})
	sent := c.Flush(client.now).ToReplica
	page := &wire.Catalog{ID: sent[len(sent)-1].(*wire.CatalogRequest).ID, NextName: "last", Topics: make([]wire.TopicView, MostSearchedTopics)}
	for i := range page.Topics {
		page.Topics[i].Name = strconv.Itoa(i)
	}
	if c.FromReplica(client.now, page); !errors.Is(c.Flush(client.now).HangUp, ErrUnavailable) {
		t.Fatal("the search goes on")
	}
	for want, door := range map[int16]TopicNames{12: names, 18: nil} {
		apis := Versions(new(kmsg.ApiVersionsRequest), door).(*kmsg.ApiVersionsResponse).ApiKeys
		if !slices.ContainsFunc(apis, func(api kmsg.ApiVersionsResponseApiKey) bool {
			return api.ApiKey == kmsg.Fetch.Int16() && api.MaxVersion == want
		}) {
			t.Errorf("Fetch is not offered up to %d", want)
		}
	}
}
