package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tideline/internal/input"
	"tideline/internal/net/socket"
	"tideline/internal/server/security"
)

// credentials are the flags for a cluster that has security. No flag takes the password itself, since anyone on the
// machine can read a command line.
type credentials struct{ authority, user, passwordFile, tokenFile, certFile, keyFile string }

func (c *credentials) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&c.authority, "ca", "", "use TLS, and trust this authority, such as ca.crt (or set TIDELINE_CA)")
	flags.StringVar(&c.user, "user", "", "log in as this user (or set TIDELINE_USER)")
	flags.StringVar(&c.passwordFile, "password-file", "",
		"a file with the user's password (or set TIDELINE_PASSWORD_FILE, or TIDELINE_PASSWORD)")
	flags.StringVar(&c.tokenFile, "token-file", "", "log in with the bearer token in this file (or set TIDELINE_TOKEN_FILE, or TIDELINE_TOKEN)")
	flags.StringVar(&c.certFile, "cert-file", "", "log in with this certificate, at a listener that takes them (or set TIDELINE_CERT_FILE)")
	flags.StringVar(&c.keyFile, "key-file", "", "that certificate's key (or set TIDELINE_KEY_FILE)")
}

// load takes from the environment what the flags leave out.
func (c credentials) load() (socket.Credentials, error) {
	environment := credentials{
		os.Getenv("TIDELINE_CA"), os.Getenv("TIDELINE_USER"), os.Getenv("TIDELINE_PASSWORD_FILE"), os.Getenv("TIDELINE_TOKEN_FILE"),
		os.Getenv("TIDELINE_CERT_FILE"), os.Getenv("TIDELINE_KEY_FILE"),
	}
	password, token := os.Getenv("TIDELINE_PASSWORD"), os.Getenv("TIDELINE_TOKEN")
	if c.user != "" {
		token = ""
	} else if c.tokenFile != "" {
		password = ""
	} else if c.certFile != "" {
		password, token = "", ""
	}
	return c.or(environment).read(password, token)
}

// or takes no other kind of login than the one that is given.
func (c credentials) or(other credentials) credentials {
	if c.user != "" {
		other.tokenFile = ""
	} else if c.tokenFile != "" {
		other.user, other.passwordFile = "", ""
	} else if c.certFile != "" {
		other.user, other.passwordFile, other.tokenFile = "", "", ""
	}
	if c.user != "" || c.tokenFile != "" {
		other.certFile, other.keyFile = "", ""
	}
	return credentials{
		cmp.Or(c.authority, other.authority), cmp.Or(c.user, other.user), cmp.Or(c.passwordFile, other.passwordFile), cmp.Or(c.tokenFile, other.tokenFile),
		cmp.Or(c.certFile, other.certFile), cmp.Or(c.keyFile, other.keyFile),
	}
}

// read opens the files. The password and the token are for when no file has one.
func (c credentials) read(password, token string) (loaded socket.Credentials, err error) {
	loaded.User, loaded.Password = c.user, password
	if c.tokenFile != "" {
		// It is read for each connection, since whatever keeps it fresh may outlast a token.
		loaded.Token = func(context.Context) (string, error) { return readSecret(c.tokenFile, "token") }
		if _, err := loaded.Token(context.Background()); err != nil {
			return loaded, err
		}
	} else if token != "" {
		loaded.Token = func(context.Context) (string, error) { return token, nil }
	}
	if loaded.Token != nil && c.user != "" {
		return loaded, usageErrorf("both a user and a token are given: choose one with --user or --token-file, or unset TIDELINE_USER and its password")
	}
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
	if c.certFile+c.keyFile == "" {
		return loaded, nil
	}
	if c.certFile == "" || c.keyFile == "" || loaded.TLS == nil || loaded.User != "" || loaded.Token != nil {
		return loaded, usageErrorf("--cert-file, --key-file and --ca go together, in place of a user or a token")
	}
	if err := security.Present(loaded.TLS, c.certFile, c.keyFile); err != nil {
		return loaded, usageErrorf("--cert-file and --key-file: %v", err)
	}
	return loaded, nil
}

func readSecret(path, kind string) (string, error) {
	text, err := input.ReadFile(path)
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
