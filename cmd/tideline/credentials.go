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
	flags.StringVar(&c.authority, "ca", "", "use TLS, and trust this authority, such as ca.crt (or set TIDELINE_CA)")
	flags.StringVar(&c.user, "user", "", "log in as this user (or set TIDELINE_USER)")
	flags.StringVar(&c.passwordFile, "password-file", "",
		"a file with the user's password (or set TIDELINE_PASSWORD_FILE, or TIDELINE_PASSWORD)")
}

// load takes from the environment what the flags leave out.
func (c credentials) load() (socket.Credentials, error) {
	return c.or(credentials{os.Getenv("TIDELINE_CA"), os.Getenv("TIDELINE_USER"), os.Getenv("TIDELINE_PASSWORD_FILE")}).
		read(os.Getenv("TIDELINE_PASSWORD"))
}

func (c credentials) or(other credentials) credentials {
	return credentials{cmp.Or(c.authority, other.authority), cmp.Or(c.user, other.user), cmp.Or(c.passwordFile, other.passwordFile)}
}

// read opens the files. The password is for when no file has one.
func (c credentials) read(password string) (loaded socket.Credentials, err error) {
	loaded.User, loaded.Password = c.user, password
	if c.passwordFile != "" {
		if loaded.Password, err = readSecret(c.passwordFile, "password"); err != nil {
			return loaded, err
		}
	}
	if c.authority != "" {
		if loaded.TLS, err = security.Trusting(c.authority); err != nil {
			return loaded, usageErrorf("--ca: %v", err)
		}
	}
	return loaded, nil
}

func readSecret(path, kind string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		// The path is left out, in case it is the secret itself.
		return "", usageErrorf("cannot read the %s file: %v", kind, errors.Unwrap(err))
	}
	secret := strings.TrimRight(string(text), "\r\n")
	if secret == "" {
		return "", usageErrorf("the %s file is empty", kind)
	}
	return secret, nil
}
