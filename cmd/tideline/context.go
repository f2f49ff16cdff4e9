package main

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"tideline/internal/input"
)

// savedContext is how to reach one cluster. It names the password's file, and never holds the password.
type savedContext struct {
	Name         string   `toml:"-" json:"name"`
	IsCurrent    bool     `toml:"-" json:"current"`
	Addrs        []string `toml:"addr" json:"addr"`
	Authority    string   `toml:"ca,omitempty" json:"ca,omitempty"`
	User         string   `toml:"user,omitempty" json:"user,omitempty"`
	PasswordFile string   `toml:"password_file,omitempty" json:"password_file,omitempty"`
	TokenFile    string   `toml:"token_file,omitempty" json:"token_file,omitempty"`
	CertFile     string   `toml:"cert_file,omitempty" json:"cert_file,omitempty"`
	KeyFile      string   `toml:"key_file,omitempty" json:"key_file,omitempty"`
}

func (c *savedContext) login() credentials {
	return credentials{c.Authority, c.User, c.PasswordFile, c.TokenFile, c.CertFile, c.KeyFile}
}

// setLogin checks that the files can be read, and names them so that they are found from any directory.
func (c *savedContext) setLogin(login credentials) (err error) {
	if _, err := login.read("", ""); err != nil {
		return err
	}
	c.Authority, c.User, c.PasswordFile, c.TokenFile = login.authority, login.user, login.passwordFile, login.tokenFile
	c.CertFile, c.KeyFile = login.certFile, login.keyFile
	for _, path := range []*string{&c.Authority, &c.PasswordFile, &c.TokenFile, &c.CertFile, &c.KeyFile} {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	return nil
}

type contextFile struct {
	path     string
	Current  string                  `toml:"current,omitempty"`
	Contexts map[string]savedContext `toml:"contexts"`
}

var errNoConfigDir = errors.New("contexts need $HOME or $XDG_CONFIG_HOME")

func loadContexts() (*contextFile, error) {
	dir, err := os.UserConfigDir()
	if err != nil {
		return nil, errNoConfigDir
	}
	file := &contextFile{path: filepath.Join(dir, "tideline", "contexts.toml"), Contexts: map[string]savedContext{}}
	text, err := input.ReadFile(file.path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // sudo may leave another user's $HOME.
		return file, nil
	} else if err != nil {
		return nil, err
	}
	if err := input.DecodeTOML(text, file); err != nil {
		return nil, usageErrorf("%s: %v", file.path, err)
	}
	return file, nil
}

func (f *contextFile) named(name string) (savedContext, error) {
	saved, exists := f.Contexts[name]
	if !exists {
		return saved, usageErrorf("there is no context %q: see 'tideline context list'", name)
	}
	return saved, nil
}

// changeContexts replaces the file in one step, so that another command never reads half of it.
func changeContexts(change func(*contextFile) error) error {
	file, err := loadContexts()
	if err != nil {
		return err
	}
	if err := change(file); err != nil {
		return err
	}
	text, err := toml.Marshal(file)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(file.path), 0o700); err != nil {
		return err
	}
	draft := fmt.Sprint(file.path, ".", os.Getpid())
	if err := os.WriteFile(draft, text, 0o600); err != nil {
		return err
	}
	return os.Rename(draft, file.path)
}

// chooseContext returns nil if none applies. The current one yields to any address that is given, or its login would go to another cluster.
func chooseContext(name string, hasAddr bool) (*savedContext, error) {
	_, hasVariable := os.LookupEnv("TIDELINE_ADDR")
	if name == "" && (hasAddr || hasVariable) {
		return nil, nil
	}
	file, err := loadContexts()
	if name == "" && (errors.Is(err, errNoConfigDir) || err == nil && file.Current == "") {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if name == "" {
		name = file.Current
	}
	saved, err := file.named(name)
	return &saved, err
}

func newContextCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "context",
		Short: "Save how to reach a cluster, under a name",
		Long: `Save how to reach a cluster, under a name, in tideline/contexts.toml in your configuration directory.

A command uses the context that --context names. Without that flag, --addr or TIDELINE_ADDR, it uses the current one.
Its flags override the context's values, and the TIDELINE_ variables are then not read.`,
		Example: "  tideline context add prod --addr 10.0.0.1:7100 --ca ca.crt --user admin --password-file admin.password\n  tideline context use prod",
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return usageErrorf("say what to do: add, use, list or remove") },
	}
	command.AddCommand(newContextAddCommand(), newContextListCommand(), &cobra.Command{
		Use: "use NAME", Short: "Make a context the current one", Example: "  tideline context use prod", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, names []string) error {
			return changeContexts(func(file *contextFile) error {
				_, err := file.named(names[0])
				file.Current = names[0]
				return err
			})
		},
	}, &cobra.Command{
		Use: "remove NAME", Short: "Forget a context", Example: "  tideline context remove prod", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, names []string) error {
			return changeContexts(func(file *contextFile) error {
				_, err := file.named(names[0])
				if delete(file.Contexts, names[0]); file.Current == names[0] {
					file.Current = ""
				}
				return err
			})
		},
	})
	return command
}

func newContextAddCommand() *cobra.Command {
	var addrs []string
	var login credentials
	command := &cobra.Command{
		Use: "add NAME --addr A,B", Short: "Save a context, or change one", Args: cobra.ExactArgs(1),
		Long: "Save a context. One that exists keeps whatever you do not give: to drop its login, remove it first.",
		Example: "  tideline context add prod --addr 10.0.0.1:7100 --ca ca.crt --user admin --password-file admin.password\n" +
			"  tideline context add prod --addr 10.0.0.1:7100,10.0.0.6:7100",
		RunE: func(_ *cobra.Command, names []string) error {
			return changeContexts(func(file *contextFile) error {
				saved := file.Contexts[names[0]]
				if len(addrs) > 0 {
					saved.Addrs = addrs
				}
				if names[0] == "" || len(saved.Addrs) == 0 {
					return usageErrorf("a context needs a name and --addr")
				}
				err := saved.setLogin(login.or(saved.login()))
				file.Contexts[names[0]] = saved
				return err
			})
		},
	}
	command.Flags().StringSliceVar(&addrs, "addr", nil, "some replicas, as host:port,host:port")
	login.addFlags(command)
	return command
}

func newContextListCommand() *cobra.Command {
	var asJSON bool
	table := listing[savedContext]{heading: "CONTEXT\tUSER\tADDR\t", row: func(saved savedContext) string {
		row := fmt.Sprintf("%s\t%s\t%s\t", saved.Name, saved.User, strings.Join(saved.Addrs, ","))
		if saved.IsCurrent {
			row += "current"
		}
		return row
	}}
	command := &cobra.Command{
		Use: "list", Short: "List the saved contexts", Example: "  tideline context list", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			file, err := loadContexts()
			if err != nil {
				return err
			}
			return table.print(command.OutOrStdout(), func(yield func(savedContext, error) bool) {
				for _, name := range slices.Sorted(maps.Keys(file.Contexts)) {
					saved := file.Contexts[name]
					if saved.Name, saved.IsCurrent = name, name == file.Current; !yield(saved, nil) {
						return
					}
				}
			}, asJSON, false)
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print each one whole, as a JSON object on a line")
	return command
}
