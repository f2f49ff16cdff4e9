package plan

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"tideline/internal/sim/place"
)

// String is the text that Parse reads.
func (p *Plan) String() string {
	var text strings.Builder
	defaults := Defaults()
	usual := defaults.list()
	for i, setting := range p.list() {
		if value := format(setting.field); value != format(usual[i].field) {
			fmt.Fprintf(&text, "set %s %s\n", setting.name, value)
		}
	}
	for _, step := range p.Steps {
		if step.Note != "" {
			text.WriteString("\n# " + strings.ReplaceAll(step.Note, "\n", "\n# ") + "\n")
		}
		text.WriteString(step.String() + "\n")
	}
	return text.String()
}

// String is the step's line, without its note.
func (s Step) String() string {
	words := strings.Fields(string(s.Verb))
	for i, word := range words {
		if field := s.field(word); field != nil {
			words[i] = format(field)
		}
	}
	if s.For != 0 {
		words = append(words, "for", s.For.String())
	}
	return strings.Join(words, " ")
}

func (s *Step) field(word string) any {
	switch word {
	case "WHO":
		return &s.Who
	case "WHOM":
		return &s.Whom
	case "WHAT":
		return &s.What
	case "N":
		return &s.N
	case "TIME":
		return &s.Time
	}
	return nil
}

// Parse reads a plan. The line "set as in production" starts from the settings of Production, so it comes before any other.
func Parse(text string) (*Plan, error) {
	p := &Plan{Settings: Defaults()}
	var note []string
	hasSettings := false
	for number, line := range strings.Split(text, "\n") {
		var err error
		switch words := strings.Fields(line); {
		case len(words) == 0:
		case words[0][0] == '#':
			note = append(note, strings.TrimSpace(strings.TrimSpace(line)[1:]))
		case slices.Equal(words, []string{"set", "as", "in", "production"}):
			if p.Settings = Production(); hasSettings {
				err = errors.New("it would undo the settings before it")
			}
		case words[0] == "set" && len(words) == 3:
			err, hasSettings = p.set(words[1], words[2]), true
		default:
			var step Step
			step, err = parseStep(words)
			step.Note, note = strings.Join(note, "\n"), nil
			p.Steps = append(p.Steps, step)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d, %q: %w", number+1, line, err)
		}
	}
	if p.Replicas < 1 || p.Replicas > int(place.LastMachine) {
		return nil, fmt.Errorf("a plan has from 1 to %d replicas", place.LastMachine)
	}
	if most := int(place.Gateway - place.FirstRelay); p.Relays < 0 || p.Relays > most {
		return nil, fmt.Errorf("a plan has at most %d relays", most)
	}
	return p, nil
}

func (p *Plan) set(name, value string) error {
	for _, setting := range p.list() {
		if setting.name == name {
			return scan(value, setting.field)
		}
	}
	return errors.New("no such setting")
}

func parseStep(words []string) (Step, error) {
	var length time.Duration
	if last := len(words) - 1; last >= 2 && words[last-1] == "for" {
		if err := scan(words[last], &length); err != nil {
			return Step{}, err
		}
		words = words[:last-1]
	}
	for _, verb := range Verbs() {
		step := Step{Verb: verb, For: length}
		if slices.EqualFunc(strings.Fields(string(verb)), words, step.match) {
			return step, nil
		}
	}
	return Step{}, errors.New("it fits the pattern of no step")
}

func (s *Step) match(pattern, word string) bool {
	if field := s.field(pattern); field != nil {
		return scan(word, field) == nil
	}
	return pattern == word
}

func format(field any) string { return fmt.Sprint(reflect.ValueOf(field).Elem().Interface()) }

func scan(word string, field any) (err error) {
	switch field := field.(type) {
	case *string:
		*field = word
	case *Target:
		*field, err = Target(word), checkTarget(Target(word))
	case *bool:
		*field, err = strconv.ParseBool(word)
	case *int:
		*field, err = strconv.Atoi(word)
	case *int64:
		*field, err = strconv.ParseInt(word, 10, 64)
	case *uint64:
		*field, err = strconv.ParseUint(word, 10, 64)
	case *time.Duration:
		*field, err = time.ParseDuration(word)
	}
	return err
}

// Parts splits a target at its commas.
func (t Target) Parts() (parts []Target) {
	for part := range strings.SplitSeq(string(t), ",") {
		parts = append(parts, Target(part))
	}
	return parts
}

func checkTarget(target Target) error {
	words := []Target{Leader, Follower, Neighbour, Learner, Relays, Source, It, Other, All, Others, Clients, East, West, OutsiderA, OutsiderB}
	words = append(words, Twin, Doubled)
	for _, part := range target.Parts() {
		if !slices.Contains(words, part) && place.OfAddr(string(part)) == 0 {
			return fmt.Errorf("%q is not a target", part)
		}
	}
	return nil
}
