package security

import (
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"tideline/internal/core/access"
)

func someAccounts(t testing.TB) (text, password string) {
	account := Account{Rights: access.Rights{Read: access.Prefixes{"a."}}}
	password, err := account.NewPassword()
	encoded, encodeErr := toml.Marshal(Accounts{"alice": account})
	if err != nil || encodeErr != nil {
		t.Fatal(err, encodeErr)
	}
	return string(encoded), password
}

func TestMistakesInTheFileOfUsersAreRefused(t *testing.T) {
	good, password := someAccounts(t)
	if _, err := parseAccounts([]byte(good)); err != nil || strings.Contains(good, password) {
		t.Fatalf("%v:\n%s", err, good)
	}
	for mistake, text := range map[string]string{
		"no user":            "",
		"an empty prefix":    strings.Replace(good, "'a.'", "''", 1),
		"a pattern":          strings.Replace(good, "'a.'", "'a.*'", 1),
		"a misspelt right":   strings.Replace(good, "read =", "raed =", 1),
		"an owner's mark":    strings.Replace(good, "[alice]", "['a@b']", 1),
		"no password":        "[bob]\nread = ['*']",
		"a bare password":    "[bob]\nscram_sha_256 = 'hunter2'",
		"a key of its own":   good + "password = 'hunter2'",
		"too few iterations": strings.Replace(good, "4096:", "1:", 1),
	} {
		if _, err := parseAccounts([]byte(text)); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", mistake, err)
		}
	}
}

func TestAnOlderFileOfUsersKeepsItsMeaning(t *testing.T) {
	older, _ := someAccounts(t)
	older = strings.Replace(older, "'a.'", "'orders'", 1)
	for text, want := range map[string]bool{older: true, older + "exact_names = true": false} {
		accounts, err := parseAccounts([]byte(text))
		if err != nil || access.Prefixes(accounts.Users()[0].Read).Cover("orders-eu") != want {
			t.Errorf("%s gave %+v, %v", text, accounts, err)
		}
	}
}

func FuzzAccounts(f *testing.F) {
	text, _ := someAccounts(f)
	f.Add([]byte(text))
	f.Fuzz(func(t *testing.T, text []byte) {
		accounts, err := parseAccounts(text)
		if err != nil {
			return
		}
		encoded, _ := toml.Marshal(accounts)
		if again, err := parseAccounts(encoded); err != nil || len(again) != len(accounts) {
			t.Errorf("%s came back as %v, %v", text, again, err)
		}
	})
}
