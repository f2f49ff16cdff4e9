package web

import (
	"math"

	"tideline/internal/core/wire"
)

type topicReply struct {
	Name       string            `json:"name"`
	Partitions []partitionReply  `json:"partitions"`
	Settings   map[string]string `json:"settings"`
}

type partitionReply struct {
	Stream      string      `json:"stream"`
	FirstOffset wire.Offset `json:"first_offset"`
	NextOffset  wire.Offset `json:"next_offset"`
}

func topicOf(view *wire.TopicView) topicReply {
	topic := topicReply{Name: view.Name, Settings: view.Settings.Map()}
	for number, end := range view.Ends {
		topic.Partitions = append(topic.Partitions, partitionReply{wire.PartitionStream(view.Name, number), view.Start(number), end})
	}
	return topic
}

func (v *visit) listTopics() error {
	page, err := v.catalog(wire.CatalogRequest{
		ListTopics: true, Prefix: orZero(optional(v, "prefix", asText)), FromName: orZero(optional(v, "page", asText)),
	})
	if err != nil {
		return err
	}
	topics := make([]topicReply, len(page.Topics))
	for i := range topics {
		topics[i] = topicOf(&page.Topics[i])
	}
	return v.reply(struct {
		Topics []topicReply `json:"topics"`
		Next   string       `json:"next_page,omitempty"`
	}{topics, page.NextName})
}

func (v *visit) describeTopic() error {
	name := v.request.PathValue("topic")
	if err := (wire.Address{Name: name, Addressing: wire.AsTopic}).Check(); err != nil {
		return refuse(wire.Invalid, "%v", err)
	}
	catalog, err := v.catalog(wire.CatalogRequest{Topics: []string{name}})
	switch {
	case err != nil:
		return err
	case catalog.Topics[0].Denied:
		return refuse(wire.Denied, "the user has no right to topic %q", name)
	case catalog.Topics[0].Partitions == 0:
		return refuse(wire.NoTopic, "there is no topic %q", name)
	}
	return v.reply(topicOf(&catalog.Topics[0]))
}

func (v *visit) createTopic() error {
	var settings map[string]string
	if pairs := v.all("set"); len(pairs) > 0 {
		var err error
		settings, err = wire.ParseSettings(pairs)
		v.note(err)
	}
	request := wire.NewSettingsRequest(v.request.PathValue("topic"), settings)
	request.Action, request.Partitions = wire.CreateTopic, 1
	if partitions := optional(v, "partitions", asNumber); partitions != nil {
		request.Partitions = uint32(min(*partitions, math.MaxUint32))
	}
	var e exchange
	e.Request = request
	if err := v.carry(&e); err != nil {
		return err
	}
	return v.reply(map[string]string{"outcome": saved})
}
