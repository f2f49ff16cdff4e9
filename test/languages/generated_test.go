//go:build clients

package languages

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"tideline/internal/tools/local"
	"tideline/internal/tools/local/localtest"
)

func TestGeneratedClientsKeepBytes(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Replicas: 1})
	generated := installed + "/../generated/"
	for language, file := range map[string]string{"python": "round_trip.py", "typescript": "round_trip.js"} {
		for number, value := range []string{"{\n  \"crates\": 2\n}", "\ufeff17\r\n\r\né\r\n", "\xff\x00\xfe"} {
			command := program(t, language, generated+file, urlOf(cluster.Node(1)), fmt.Sprint(language, "/", number))
			command.Env, command.Stdin = append(command.Env, "PYTHONPATH="+generated+"python"), strings.NewReader(value)
			got, want := localtest.Get(command.Output())(t), base64.StdEncoding.EncodeToString([]byte(value))+"\n"
			if string(got) != want+want {
				t.Errorf("%s saved %q twice, and read %q in base64", language, value, got)
			}
		}
	}
}
