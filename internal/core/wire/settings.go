package wire

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Setting is one of a topic's own settings. Package topicconfig says which there are.
type Setting struct{ Name, Value string }

// Settings is sorted by name, and is never changed in place.
type Settings []Setting

// Get is a setting's value, or "" if the topic has the default.
func (s Settings) Get(name string) string {
	for _, setting := range s {
		if setting.Name == name {
			return setting.Value
		}
	}
	return ""
}

// Map has the values by their names.
func (s Settings) Map() map[string]string {
	values := make(map[string]string, len(s))
	for _, setting := range s {
		values[setting.Name] = setting.Value
	}
	return values
}

// Size is about how much memory the settings take, and no less than their encoding.
func (s Settings) Size() (bytes int) {
	for _, setting := range s {
		bytes += setting.size()
	}
	return bytes
}

func (s Setting) size() int {
	const stringHeaders = 32
	return stringHeaders + len(s.Name) + len(s.Value)
}

// SettingOp is how a setting is changed, numbered as in Kafka's IncrementalAlterConfigs.
type SettingOp uint8

// The last two are for a value that is a list.
const (
	SetValue SettingOp = iota
	ResetValue
	AppendItems
	SubtractItems
)

// SettingChange is one part of a TopicRequest.
type SettingChange struct {
	Op SettingOp
	Setting
}

// ParseSettings reads settings that are each written as name=value.
func ParseSettings(pairs []string) (map[string]string, error) {
	if len(pairs) == 0 {
		return nil, errors.New("give at least one setting, as name=value")
	}
	settings := make(map[string]string)
	for _, pair := range pairs {
		name, value, isPair := strings.Cut(pair, "=")
		if _, repeated := settings[name]; !isPair || repeated {
			return nil, fmt.Errorf("a setting is given once, as name=value, unlike %.80q", pair)
		}
		settings[name] = value
	}
	return settings, nil
}

// NewSettingsRequest asks to change some of a topic's settings. An empty value restores the default.
func NewSettingsRequest(topic string, settings map[string]string) *TopicRequest {
	request := &TopicRequest{Action: ChangeSettings, Name: topic}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		change := SettingChange{SetValue, Setting{name, settings[name]}}
		if change.Value == "" {
			change.Op = ResetValue
		}
		request.Changes = append(request.Changes, change)
	}
	return request
}

func (s *Setting) Fields(c *Codec) {
	c.Text(&s.Name)
	c.Text(&s.Value)
}

func (s *SettingChange) Fields(c *Codec) {
	Uint(c, &s.Op)
	s.Setting.Fields(c)
}
