package security

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/input"
	"tideline/internal/net/password"
)

// Account is one user as the file describes them.
type Account struct {
	access.Rights
	// ExactNames says that the rights are written as on the command line. Files from before that form lack it, and in them every
	// name without '=' is a prefix.
	ExactNames bool     `toml:"exact_names,omitempty"`
	Scram256   Verifier `toml:"scram_sha_256"`
	Scram512   Verifier `toml:"scram_sha_512"`
}

// Accounts is the file of a cluster's first users, by name.
type Accounts map[string]Account

// NewPassword gives the account a random password, which it returns and does not keep.
func (a *Account) NewPassword() (string, error) {
	drawn := rand.Text()
	return drawn, a.SetPassword(drawn)
}

// SetPassword keeps only the password's hashes.
func (a *Account) SetPassword(text string) error {
	var user wire.User
	err := password.Set(&user, text)
	a.Scram256, a.Scram512 = Verifier(user.Scram256), Verifier(user.Scram512)
	return err
}

// Users is the accounts as the log has them.
func (a Accounts) Users() (users []*wire.User) {
	for _, name := range slices.Sorted(maps.Keys(a)) {
		account := a[name]
		if account.ExactNames {
			for _, right := range []*access.Prefixes{&account.Read, &account.Append, &account.Admin, &account.Groups} {
				*right = access.ParsePrefixes(*right)
			}
		}
		users = append(users, &wire.User{
			Name: name, Read: account.Read, Append: account.Append, Admin: account.Admin, Groups: account.Groups,
			Scram256: wire.Verifier(account.Scram256), Scram512: wire.Verifier(account.Scram512),
		})
	}
	return users
}

// LoadAccounts reads a file of users.
func LoadAccounts(path string) (Accounts, error) {
	text, err := input.ReadFile(path)
	if err != nil {
		return nil, err
	}
	accounts, err := parseAccounts(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return accounts, nil
}

func parseAccounts(text []byte) (Accounts, error) {
	accounts := Accounts{}
	if err := input.DecodeTOML(text, &accounts); err != nil {
		return nil, err
	}
	return accounts, accounts.check()
}

func (a Accounts) check() error {
	if len(a) == 0 {
		return errors.New("there must be at least one user")
	}
	users := a.Users()
	for _, user := range users {
		if err := access.CheckUser(user); err != nil {
			return err
		}
		if user.Scram256.Iterations == 0 || user.Scram512.Iterations == 0 {
			return fmt.Errorf("user %q has no password: use 'tideline user' to add users", user.Name)
		}
	}
	return access.CheckSize(wire.Users{All: users})
}

// Save checks the accounts and writes them to a file.
func (a Accounts) Save(path string) error {
	if err := a.check(); err != nil {
		return err
	}
	text := bytes.NewBufferString("# The cluster's first users. Once it has started they live in its log, and this file changes nothing.\n# See 'tideline user --help'.\n\n")
	if err := toml.NewEncoder(text).Encode(a); err != nil {
		return err
	}
	return WriteSecret(path, text.Bytes())
}

// WriteSecret replaces a file in one step, with one that only its owner can read.
func WriteSecret(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	keepOwner(file, path)
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	// Without this, a power loss could bring back a user who was removed.
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// keepOwner lets root change a replica's file without locking the replica out of it.
func keepOwner(file *os.File, replaced string) {
	if old, err := os.Stat(replaced); err == nil {
		owner := old.Sys().(*syscall.Stat_t)
		file.Chown(int(owner.Uid), int(owner.Gid)) // Anyone else can only own the file already, or fail.
	}
}
