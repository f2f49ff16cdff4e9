package broker

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/topicconfig"
	"tideline/internal/core/wire"
)

// setting is one line of a description of a topic or a broker.
type setting struct {
	topicconfig.Key
	own, cluster string // Empty if the topic has none of its own, and if the cluster has no default.
}

// layers lists the values that the setting has, beginning with the one that holds.
func (s setting) layers() (layers []kmsg.DescribeConfigsResponseResourceConfigConfigSynonym) {
	add := func(name, value string, source kmsg.ConfigSource) {
		layers = append(layers, kmsg.DescribeConfigsResponseResourceConfigConfigSynonym{Name: name, Value: &value, Source: source})
	}
	if s.own != "" {
		add(s.Name, s.own, kmsg.ConfigSourceDynamicTopicConfig)
	}
	if s.cluster != "" {
		add(cmp.Or(s.Broker, s.Name), s.cluster, kmsg.ConfigSourceDynamicDefaultBrokerConfig)
	}
	if len(layers) == 0 {
		add(s.Name, s.Default, kmsg.ConfigSourceDefaultConfig)
	}
	return layers
}

// topicSettings fills in the defaults. Tools write a description back, so each must be a value that removes and refuses nothing more when it
// is set. No age or size is, since the cluster's retention takes only what is beyond both, and measures the log of all topics together.
func (c *Conn) topicSettings(catalog *wire.Catalog, own wire.Settings, inherits bool) []setting {
	return mapped(topicconfig.Keys(), func(key topicconfig.Key) setting {
		switch {
		case key.Name == topicconfig.MinInSyncReplicas:
			key.Default = strconv.Itoa(quorum(catalog))
		case key.IsRetention() && (catalog.Expires || c.config.Expires):
			key.Default = topicconfig.LeftToCluster
		}
		one := setting{Key: key, own: own.Get(key.Name)}
		if inherits {
			one.cluster = catalog.Defaults.Get(key.Name)
		}
		return one
	})
}

// brokerSettings describes one broker, or with no name only the defaults that have been set for all.
func (c *Conn) brokerSettings(catalog *wire.Catalog, broker string) (settings []setting) {
	for _, one := range c.topicSettings(catalog, nil, true) {
		if one.Broker != "" && (broker != "" || one.cluster != "") {
			one.Name = one.Broker
			settings = append(settings, one)
		}
	}
	if broker == "" {
		return settings
	}
	return append(settings, mapped([]topicconfig.Key{
		{Name: "auto.create.topics.enable", Type: topicconfig.Boolean, Default: strconv.FormatBool(c.config.CreateTopics)},
		{Name: "default.replication.factor", Type: topicconfig.Int, Default: strconv.Itoa(replicationFactor(catalog))},
		{Name: "delete.topic.enable", Type: topicconfig.Boolean, Default: "true"},
		{Name: "num.partitions", Type: topicconfig.Int, Default: strconv.Itoa(c.config.TopicPartitions)},
	}, func(key topicconfig.Key) setting { return setting{Key: key} })...)
}

func (c *Conn) describeConfigs(x *exchange, request *kmsg.DescribeConfigsRequest) {
	response := x.response.(*kmsg.DescribeConfigsResponse)
	names := mapped(request.Resources, func(asked kmsg.DescribeConfigsRequestResource) string { return asked.ResourceName })
	c.consult(x, current(names), func(catalog *wire.Catalog) {
		for i, asked := range request.Resources {
			answer := kmsg.DescribeConfigsResponseResource{ResourceType: asked.ResourceType, ResourceName: asked.ResourceName}
			isTopic, view := asked.ResourceType == kmsg.ConfigResourceTypeTopic, &catalog.Topics[i]
			var settings []setting
			switch {
			case asked.ResourceType == kmsg.ConfigResourceTypeBroker:
				settings = c.brokerSettings(catalog, asked.ResourceName)
			case !isTopic:
				answer.ErrorCode, answer.ErrorMessage = protocol.InvalidRequest, new(onlyTopicsAndBrokers)
			case view.Partitions == 0:
				answer.ErrorCode = absent(view)
			default:
				settings = c.topicSettings(catalog, view.Settings, view.Inherits)
			}
			for _, one := range chosen(settings, asked.ConfigNames) {
				answer.Configs = append(answer.Configs, one.describe(!isTopic && one.Broker == "", request.IncludeSynonyms))
			}
			c.grow(x, settingBytes*len(answer.Configs))
			response.Resources = append(response.Resources, answer)
		}
	})
}

const onlyTopicsAndBrokers = "only topics and brokers have settings"

// settingBytes is about what one setting takes in a response, built and then encoded.
const settingBytes = 256

// chosen picks the settings that were asked for by name. With no names it picks a topic's own, and the defaults that matter.
func chosen(settings []setting, names []string) []setting {
	return slices.DeleteFunc(settings, func(one setting) bool {
		if len(names) > 0 {
			return !slices.Contains(names, one.Name)
		}
		return one.own == "" && one.cluster == "" && one.Minor
	})
}

func (s setting) describe(readOnly, withSynonyms bool) kmsg.DescribeConfigsResponseResourceConfig {
	layers := s.layers()
	described := kmsg.DescribeConfigsResponseResourceConfig{
		Name: s.Name, Value: layers[0].Value, ConfigType: kmsg.ConfigType(s.Type), ReadOnly: readOnly, IsDefault: s.own == "", Source: layers[0].Source,
	}
	if withSynonyms {
		described.ConfigSynonyms = layers
	}
	return described
}

// alteration is one resource of a request that creates topics or changes settings.
type alteration struct {
	wire.TopicRequest
	flaw flaw
	born wire.Birth // Of the topic that it has created.
}

// add takes in one setting. Kafka's requests can give a null for its value.
func (a *alteration) add(op wire.SettingOp, name string, value *string) {
	if value == nil && op != wire.ResetValue {
		a.flaw = flaw{protocol.InvalidConfig, fmt.Sprintf("the setting %.80q has no value", name)}
	}
	if a.ChangesDefaults() && a.flaw.code == protocol.None {
		key, err := topicconfig.ForBroker(name)
		if err != nil {
			a.flaw = flaw{protocol.InvalidConfig, err.Error()}
			return
		}
		name = key.Name
	}
	a.Changes = append(a.Changes, wire.SettingChange{Op: op, Setting: wire.Setting{Name: name, Value: protocol.Text(value)}})
}

func checkQuorum(catalog *wire.Catalog, changes []wire.SettingChange) flaw {
	for _, change := range changes {
		if change.Name != topicconfig.MinInSyncReplicas || change.Op != wire.SetValue {
			continue
		}
		if err := topicconfig.CheckInSync(change.Value, replicationFactor(catalog)); err != nil {
			return flaw{protocol.InvalidConfig, err.Error()}
		}
	}
	return flaw{}
}

func newAlteration(action wire.TopicAction, kind kmsg.ConfigResourceType, name string, dryRun bool) *alteration {
	a := &alteration{TopicRequest: wire.TopicRequest{Action: action, Name: name, DryRun: dryRun}}
	switch {
	case kind == kmsg.ConfigResourceTypeBroker && name == "":
		a.Name = wire.TopicDefaults
	case kind == kmsg.ConfigResourceTypeBroker:
		a.flaw = flaw{protocol.InvalidRequest, "one broker's settings are in its config file: set the topics' defaults for all, with --entity-default"}
	case kind != kmsg.ConfigResourceTypeTopic:
		a.flaw = flaw{protocol.InvalidRequest, onlyTopicsAndBrokers}
	case a.ChangesDefaults():
		a.flaw = flaw{protocol.InvalidTopic, "the whole log has no settings"}
	}
	return a
}

func (c *Conn) alterConfigs(x *exchange, request *kmsg.AlterConfigsRequest) {
	response := x.response.(*kmsg.AlterConfigsResponse)
	response.Resources = make([]kmsg.AlterConfigsResponseResource, len(request.Resources))
	c.alter(x, mapped(request.Resources, func(asked kmsg.AlterConfigsRequestResource) *alteration {
		a := newAlteration(wire.ReplaceSettings, asked.ResourceType, asked.ResourceName, request.ValidateOnly)
		for _, config := range asked.Configs {
			a.add(wire.SetValue, config.Name, config.Value)
		}
		return a
	}), func(i int, code protocol.Code, detail *string) {
		asked := request.Resources[i]
		response.Resources[i] = kmsg.AlterConfigsResponseResource{
			ResourceType: asked.ResourceType, ResourceName: asked.ResourceName, ErrorCode: code, ErrorMessage: detail,
		}
	})
}

func (c *Conn) alterConfigsIncrementally(x *exchange, request *kmsg.IncrementalAlterConfigsRequest) {
	response := x.response.(*kmsg.IncrementalAlterConfigsResponse)
	response.Resources = make([]kmsg.IncrementalAlterConfigsResponseResource, len(request.Resources))
	c.alter(x, mapped(request.Resources, func(asked kmsg.IncrementalAlterConfigsRequestResource) *alteration {
		a := newAlteration(wire.ChangeSettings, asked.ResourceType, asked.ResourceName, request.ValidateOnly)
		for _, config := range asked.Configs {
			a.add(wire.SettingOp(config.Op), config.Name, config.Value)
		}
		return a
	}), func(i int, code protocol.Code, detail *string) {
		asked := request.Resources[i]
		response.Resources[i] = kmsg.IncrementalAlterConfigsResponseResource{
			ResourceType: asked.ResourceType, ResourceName: asked.ResourceName, ErrorCode: code, ErrorMessage: detail,
		}
	})
}

func (c *Conn) alter(x *exchange, alterations []*alteration, answer func(i int, code protocol.Code, detail *string)) {
	refuseRepeats(alterations)
	c.consult(x, new(wire.CatalogRequest), func(catalog *wire.Catalog) {
		for i, a := range alterations {
			c.submitAlteration(x, catalog, a, func(code protocol.Code, detail *string) { answer(i, code, detail) })
		}
	})
}

func refuseRepeats(alterations []*alteration) {
	mentions := make(map[string]int)
	for _, a := range alterations {
		mentions[a.Name]++
	}
	for _, a := range alterations {
		if mentions[a.Name] > 1 {
			a.flaw = flaw{protocol.InvalidRequest, namedTwice}
		}
	}
}

// submitAlteration has the leader decide. One with a flaw becomes a dry run, since a client must first be told that it has no
// right to the topic, or that the topic exists: tools create theirs at every start, and go on only after that answer.
func (c *Conn) submitAlteration(x *exchange, catalog *wire.Catalog, a *alteration, answer func(protocol.Code, *string)) {
	if a.flaw.code == protocol.InvalidRequest || a.flaw.code == protocol.InvalidTopic {
		answer(a.flaw.code, &a.flaw.detail)
		return
	}
	if a.flaw.code == protocol.None {
		a.flaw = checkQuorum(catalog, a.Changes)
	}
	request := a.TopicRequest // The replica takes it over.
	request.DryRun = request.DryRun || a.flaw.code != protocol.None
	c.changeTopic(x, &request, func(code protocol.Code, detail *string, result *wire.Result) {
		if a.born = wire.Birth(result.Sequence); code == protocol.None {
			code, detail = a.flaw.code, protocol.Nullable(a.flaw.detail)
		}
		answer(code, detail)
	})
}
