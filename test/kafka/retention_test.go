package kafka

import (
	"errors"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

// retentions are the settings under which a cluster gives up records whatever their topics say.
func retentions(t *testing.T) map[string]func(*config.Config) {
	archive := t.TempDir()
	return map[string]func(*config.Config){
		"delete_old": func(settings *config.Config) { settings.RetainMB, settings.DeleteOld = 16, true },
		"archive_retain_mb": func(settings *config.Config) {
			settings.RetainMB, settings.ArchiveRetainMB, settings.Archive.Dir = 16, 32, archive
		},
	}
}

func TestTopicsReportTheRetentionThatTheyGet(t *testing.T) {
	for name, retention := range retentions(t) {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, retention)
			c.createTopic("t", 1)
			reported := map[string]*string{}
			var writtenBack []kadm.AlterConfig
			for _, setting := range localtest.Get(c.admin().DescribeTopicConfigs(c.ctx, "t"))(t)[0].Configs {
				reported[setting.Key] = setting.Value
				writtenBack = append(writtenBack, kadm.AlterConfig{Name: setting.Key, Value: setting.Value})
			}
			if size, age := *reported["retention.bytes"], *reported["retention.ms"]; size != "-2" || age != "-2" {
				t.Errorf("a topic claims to keep %s bytes for %s ms", size, age)
			}
			_, err := c.admin().CreateTopic(c.ctx, 1, -1, map[string]*string{"retention.ms": new("-1")}, "changelog")
			if name == "delete_old" && !errors.Is(err, kerr.InvalidConfig) || name != "delete_old" && err != nil {
				t.Errorf("a topic that must be kept for ever got %v", err)
			}

			if err := localtest.Get(c.admin().AlterTopicConfigsState(c.ctx, writtenBack, "t"))(t)[0].Err; err != nil {
				t.Fatalf("its own description was refused: %v", err)
			}
			localtest.Get(c.admin().CreateTopic(c.ctx, 1, -1, reported, "copy"))(t)
			for _, topic := range localtest.Get(c.admin().DescribeTopicConfigs(c.ctx, "t", "copy"))(t) {
				for _, setting := range topic.Configs {
					if strings.HasPrefix(setting.Key, "retention.") && setting.Source != kmsg.ConfigSourceDefaultConfig {
						t.Errorf("the description gave %q a %s of %s", topic.Name, setting.Key, setting.MaybeValue())
					}
				}
			}
		})
	}
}
