package broker

import (
	"slices"
	"strconv"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

func TestATopicThatIsNamedManyTimesIsDeletedOnce(t *testing.T) {
	c := New(Config{Node: 1, NextTurn: func() int { return 0 }})
	c.FromReplica(0, &wire.Welcome{Node: 1})
	c.FromClient(0, protocol.Request{Body: &kmsg.DeleteTopicsRequest{TopicNames: []string{"t", "t", "u", "t"}}})
	deletions := 0
	for _, message := range c.Flush(0).ToReplica {
		if _, isTopic := message.(*wire.TopicRequest); isTopic {
			deletions++
		}
	}
	if deletions != 2 {
		t.Errorf("the replica was asked for %d deletions of two topics", deletions)
	}
}

// topicRequestsFor gives what the leader is asked for a request, by a door whose replica has these pages of topics.
func topicRequestsFor(request kmsg.Request, pages map[string]wire.Catalog) (asked []*wire.TopicRequest) {
	c := New(Config{Node: 1, NextTurn: func() int { return 0 }})
	c.FromReplica(0, &wire.Welcome{Node: 1})
	c.FromClient(0, protocol.Request{Body: request})
	for messages := c.Flush(0).ToReplica; len(messages) > 0; messages = c.Flush(0).ToReplica {
		for _, message := range slices.Clone(messages) {
			switch message := message.(type) {
			case *wire.TopicRequest:
				asked = append(asked, message)
			case *wire.CatalogRequest:
				page := pages[message.FromName]
				page.ID = message.ID
				c.FromReplica(0, &page)
			}
		}
	}
	return asked
}

func TestTheLeaderIsToldWhereTheEndWasWhenRecordsWereToBeDeleted(t *testing.T) {
	request := &kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{
		{Topic: "t", Partitions: []kmsg.DeleteRecordsRequestTopicPartition{{Offset: -1}}},
	}}
	view := wire.TopicView{Name: "t", Topic: wire.Topic{Partitions: 1}, Ends: []wire.Offset{7}}
	if asked := topicRequestsFor(request, map[string]wire.Catalog{"": {Topics: []wire.TopicView{view}}}); len(asked) != 1 || asked[0].Before != 7 {
		t.Errorf("the leader was asked %+v", asked)
	}
}

func TestAnIDFitsOnlyItsOwnTopicOnAnyPage(t *testing.T) {
	const birth = 5
	pages := map[string]wire.Catalog{
		"":  {NextName: "t"},
		"t": {Topics: []wire.TopicView{{Name: "t", Topic: wire.Topic{Partitions: 1, Birth: birth}}}},
	}
	deleting := func(birth wire.Birth) []*wire.TopicRequest {
		return topicRequestsFor(&kmsg.DeleteTopicsRequest{Topics: []kmsg.DeleteTopicsRequestTopic{{TopicID: protocol.TopicID("t", birth)}}}, pages)
	}
	if asked := deleting(birth - 1); len(asked) != 0 {
		t.Errorf("an earlier topic's ID led to %+v", asked[0])
	}
	if asked := deleting(birth); len(asked) != 1 || asked[0].Birth == nil || *asked[0].Birth != birth {
		t.Errorf("the topic's own ID led to %+v", asked)
	}
}

func TestOnlyAMetadataRequestForThousandsOfTopicsOutlastsARefusal(t *testing.T) {
	for topics, want := range map[int]int{30: 1, 3000: 3} {
		c, request := New(Config{Node: 1, NextTurn: func() int { return 0 }}), &kmsg.MetadataRequest{Version: 8}
		for i := range topics {
			request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: new(strconv.Itoa(i))})
		}
		c.FromClient(0, protocol.Request{Body: request})
		tries, effects := 0, c.Flush(0)
		for ; len(effects.ToReplica) > 0 && tries <= want; effects = c.Flush(0) {
			for _, message := range slices.Clone(effects.ToReplica) {
				if asked, isCatalog := message.(*wire.CatalogRequest); isCatalog {
					tries++
					c.FromReplica(0, &wire.Result{ID: asked.ID, Code: wire.Unavailable})
				}
			}
		}
		if tries != want || effects.HangUp == nil {
			t.Errorf("for %d topics the replica was asked %d times, and the hang-up is %v", topics, tries, effects.HangUp)
		}
	}
}
