package config

import (
	"testing"

	"github.com/pelletier/go-toml/v2"

	"tideline/internal/input"
)

func FuzzConfig(f *testing.F) {
	example := Default()
	example.Cluster, example.DataDir, example.RetainMB = 7, "data", 64
	example.Member = Member{ID: 1, Addr: "a:1", Peer: "[::1]:2", Kafka: "a:3", HTTP: "a:4"}
	example.Members, example.Archive.S3 = []Member{example.Member}, &S3{Endpoint: "https://s3", Bucket: "b"}
	example.Security = &Security{CA: "ca", Cert: "cert", Key: "key", Users: "users"}
	text, _ := toml.Marshal(example)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		config := Default()
		if input.DecodeTOML(text, &config) == nil && config.Check() == nil && config.Replica().Limits.SegmentBytes < mebibyte {
			t.Errorf("%s gives segments of %d bytes", text, config.Replica().Limits.SegmentBytes)
		}
	})
}
