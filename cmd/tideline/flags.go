package main

import (
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseRepeatedFlags has every flag that takes one value refuse another. The library would keep the last in silence, so
// that "append --stream a --stream b" would write nothing to a.
func refuseRepeatedFlags(command *cobra.Command) {
	for _, child := range command.Commands() {
		refuseRepeatedFlags(child)
	}
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if _, isList := flag.Value.(pflag.SliceValue); !isList && flag.NoOptDefVal == "" {
				flag.Value = &singleValue{Value: flag.Value}
			}
		})
	}
}

type singleValue struct {
	pflag.Value
	given *string
}

func (s *singleValue) Set(text string) error {
	if s.given != nil && *s.given != text {
		return errors.New("it takes one value, and has been given another")
	}
	s.given = &text
	if kind := s.Type(); strings.HasPrefix(kind, "int") || strings.HasPrefix(kind, "uint") {
		if number, err := strconv.ParseUint(text, 10, 64); err == nil { // The library would take 010 for 8.
			return s.Value.Set(strconv.FormatUint(number, 10))
		}
	}
	return s.Value.Set(text)
}
