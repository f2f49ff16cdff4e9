package main

import (
	"cmp"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tideline/internal/net/socket"
	"tideline/internal/server/security"
)

// credentials are the flags for a cluster that has security. No flag takes the password itself, since anyone on the
// machine can read a command line.
type credentials struct{ authority, user, passwordFile string }

func (c *credentials) addFlags(command *cobra.Command) {
	flags := command.Flags()
	// These, or their variables, turn on TLS and a login. Unset, since a cluster without security speaks no TLS. Set them for
	// one that has it. The gain was not measured. See journal/security.md.
	flags.StringVar(&c.authority, "ca", "", "use TLS, and trust this authority, such as ca.crt (or set TIDELINE_CA)")
	flags.StringVar(&c.user, "user", "", "log in as this user (or set TIDELINE_USER)")
	flags.StringVar(&c.passwordFile, "password-file", "",
		"a file with the user's password (or set TIDELINE_PASSWORD_FILE, or TIDELINE_PASSWORD)")
}

func (c *credentials) load() (loaded socket.Credentials, err error) {
	loaded.User, loaded.Password = cmp.Or(c.user, os.Getenv("TIDELINE_USER")), os.Getenv("TIDELINE_PASSWORD")
	if path := cmp.Or(c.passwordFile, os.Getenv("TIDELINE_PASSWORD_FILE")); path != "" {
		text, err := os.ReadFile(path)
		if err != nil {
			// The path is left out, in case it is the password itself.
			return loaded, usageErrorf("cannot read the password file: %v", errors.Unwrap(err))
		}
		loaded.Password = strings.TrimRight(string(text), "\r\n")
	}
	if path := cmp.Or(c.authority, os.Getenv("TIDELINE_CA")); path != "" {
		if loaded.TLS, err = security.Trusting(path); err != nil {
			return loaded, usageErrorf("--ca: %v", err)
		}
	}
	return loaded, nil
}
