package kafka

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"tideline/internal/server/config"
	"tideline/internal/tools/local/localtest"
)

func TestTopicsReportTheRetentionThatTheyGet(t *testing.T) {
	c := startCluster(t, func(settings *config.Config) { settings.RetainMB, settings.DeleteOld = 16, true })
	c.createTopic("t", 1)
	reported := map[string]string{}
	for _, setting := range localtest.Get(c.admin().DescribeTopicConfigs(c.ctx, "t"))(t)[0].Configs {
		reported[setting.Key] = setting.MaybeValue()
	}
	if reported["retention.bytes"] != "16777216" || reported["retention.ms"] != "0" {
		t.Errorf("under delete_old a topic claims %v", reported)
	}
	_, err := c.admin().CreateTopic(c.ctx, 1, -1, map[string]*string{"retention.ms": new("-1")}, "changelog")
	if !errors.Is(err, kerr.InvalidConfig) {
		t.Errorf("a topic that must be kept for ever got %v", err)
	}
}
