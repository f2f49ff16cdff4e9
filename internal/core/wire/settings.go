package wire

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

func (s *Setting) Fields(c *Codec) {
	c.Text(&s.Name)
	c.Text(&s.Value)
}

func (s *SettingChange) Fields(c *Codec) {
	Uint(c, &s.Op)
	s.Setting.Fields(c)
}
