package security

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/server/config"
)

// Account is one user as the file describes them.
type Account struct {
	access.Rights
	Scram256 Verifier `toml:"scram_sha_256"`
	Scram512 Verifier `toml:"scram_sha_512"`
}

// Accounts is the file of users, by name.
type Accounts map[string]Account

// NewPassword gives the account a random password, which it returns and does not keep.
func (a *Account) NewPassword() (password string, err error) {
	password = rand.Text()
	if a.Scram256, err = newVerifier(Scram256, password); err != nil {
		return "", err
	}
	a.Scram512, err = newVerifier(Scram512, password)
	return password, err
}

func (a *Account) verifier(mechanism Mechanism) Verifier {
	if mechanism == Scram512 {
		return a.Scram512
	}
	return a.Scram256
}

// LoadAccounts reads a file of users.
func LoadAccounts(path string) (Accounts, error) {
	text, err := os.ReadFile(path)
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
	if err := config.Decode(text, &accounts); err != nil {
		return nil, err
	}
	return accounts, accounts.check()
}

func (a Accounts) check() error {
	if len(a) == 0 {
		return errors.New("there must be at least one user")
	}
	for name, account := range a {
		if err := wire.CheckOwner(name); err != nil {
			return err
		}
		if account.Scram256.Iters == 0 || account.Scram512.Iters == 0 {
			return fmt.Errorf("user %q has no password: use 'tideline user' to add users", name)
		}
		if err := account.Check(); err != nil {
			return fmt.Errorf("user %q: %w", name, err)
		}
	}
	return nil
}

// Save checks the accounts and writes them to a file.
func (a Accounts) Save(path string) error {
	if err := a.check(); err != nil {
		return err
	}
	text := bytes.NewBufferString("# Tideline's users. Every replica needs the same file. See 'tideline user --help'.\n\n")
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
