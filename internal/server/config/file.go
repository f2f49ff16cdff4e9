package config

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"tideline/internal/input"
)

// LoadAsWritten reads and checks a configuration file, for one who will write another like it.
func LoadAsWritten(path string) (Config, error) {
	text, err := input.ReadFile(path)
	if err != nil {
		return Config{}, err
	}
	config := Default()
	if err := input.DecodeTOML(text, &config); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	if config.HasOldDefault = oldDefault.Match(text); config.HasOldDefault {
		config.StrictRecovery = true
	}
	if err := config.Check(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Load reads and checks a configuration file. Relative paths in it start from the file's own directory.
func Load(path string) (Config, error) {
	config, err := LoadAsWritten(path)
	if err != nil {
		return Config{}, err
	}
	config.Dir = filepath.Dir(path)
	paths := []*string{&config.DataDir, &config.PIDFile, &config.AnchorFile, &config.Archive.Dir}
	if s := config.Security; s != nil {
		paths = append(paths, &s.CA, &s.Cert, &s.Key, &s.Users)
		if s.Certificates != nil {
			paths = append(paths, &s.Certificates.CA)
		}
		if s.Tokens != nil {
			paths = append(paths, &s.Tokens.CA)
		}
	}
	for _, named := range paths {
		if *named != "" && !filepath.IsAbs(*named) {
			*named = filepath.Join(filepath.Dir(path), *named)
		}
	}
	return config, nil
}

// Save checks the configuration and writes it to a file that only its owner can read, since it may hold keys.
func (c Config) Save(path string) error {
	if err := c.Check(); err != nil {
		return err
	}
	text, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}
