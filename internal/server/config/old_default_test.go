package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// asOnceWritten has the keys as c9658bc's dev wrote them.
const asOnceWritten = `cluster = '0123456789abcdef'
id = 1
addr = '127.0.0.1:7100'
peer = '127.0.0.1:7120'
data_dir = 'node-1'
pid_file = 'node-1.pid'
strict_recovery = false
retain_mb = 0
delete_old = false
direct_io = true
prewarm = false
create_topics = true

[[members]]
id = 1
addr = '127.0.0.1:7100'
peer = '127.0.0.1:7120'
`

func TestStrictRecoveryIsOffOnlyByTheOperatorsChoice(t *testing.T) {
	const line = "strict_recovery = false\n"
	without := strings.Replace(asOnceWritten, line, "", 1)
	for name, test := range map[string]struct {
		text     string
		isStrict bool
	}{
		"left out":            {without, true},
		"as once written":     {asOnceWritten, true},
		"edited nearby":       {strings.Replace(asOnceWritten, "retain_mb = 0", "# All of it.\nround_trip_ms = 9\nretain_mb=0", 1), true},
		"with other newlines": {strings.ReplaceAll(asOnceWritten, "\n", "\r\n"), true},
		"moved to the top":    {line + without, false},
		"written by hand":     {strings.Replace(asOnceWritten, "delete_old = false\ndirect_io = true\n", "", 1), false},
	} {
		path := filepath.Join(t.TempDir(), "node.toml")
		if err := os.WriteFile(path, []byte(test.text), 0o600); err != nil {
			t.Fatal(err)
		}
		for _, when := range []string{"as it is", "once saved"} {
			loaded, err := LoadAsWritten(path)
			if err == nil {
				err = loaded.Save(path)
			}
			if err != nil || loaded.StrictRecovery != test.isStrict {
				t.Errorf("%s, %s: strict is %t, with the error %v", name, when, loaded.StrictRecovery, err)
			}
		}
	}
}
