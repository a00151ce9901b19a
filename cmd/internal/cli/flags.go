package cli

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/splitkey/splitkey/internal/base/typed"
)

// largestOfType has the types of flag that take a number.
var largestOfType = map[string]uint64{
	"int": math.MaxInt32, "uint8": math.MaxUint8, "uint16": math.MaxUint16, "uint32": math.MaxUint32, "uint64": math.MaxUint64,
}

// ReadFlagsAsTyped makes every flag under a command take its value as people type it. Call it once all flags are there.
// The flag library by itself reads 010 as eight, keeps the spaces in a list, and drops all but the last of a repeated flag.
func ReadFlagsAsTyped(cmd *cobra.Command) {
	wrap := func(flag *pflag.Flag) {
		if _, done := flag.Value.(*typedFlag); done || flag.Value.Type() == "bool" {
			return
		}
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = "" // the help leaves out these defaults only for the library's own types
		}
		flag.Value = &typedFlag{Value: flag.Value, flag: flag, cmd: cmd}
	}
	cmd.Flags().VisitAll(wrap)
	cmd.PersistentFlags().VisitAll(wrap)
	for _, sub := range cmd.Commands() {
		ReadFlagsAsTyped(sub)
	}
}

// ValueOf returns the value with which a flag was defined.
func ValueOf(flag *pflag.Flag) pflag.Value {
	if wrapped, is := flag.Value.(*typedFlag); is {
		return wrapped.Value
	}
	return flag.Value
}

type typedFlag struct {
	pflag.Value
	flag *pflag.Flag
	cmd  *cobra.Command
}

func (f *typedFlag) Set(text string) error {
	text, err := f.tidy(text)
	if err != nil {
		return err
	}
	before := f.String()
	if err := f.Value.Set(text); err != nil || !f.flag.Changed || f.takesSeveral() || f.String() == before {
		return err
	}
	// A later setting may overrule an alias's. But whoever names two files or accounts means both, or has slipped.
	if name, _ := pflag.UnquoteUsage(f.flag); name == "FILE" || f.Type() == "ADDRESS" {
		return errors.New("this flag was given already, and takes only one value")
	}
	f.cmd.PrintErrf("--%s is given more than once, and only the last counts.\n", f.flag.Name)
	return nil
}

func (f *typedFlag) takesSeveral() bool {
	if own, is := f.Value.(interface{ Several() bool }); is {
		return own.Several()
	}
	_, isSlice := f.Value.(pflag.SliceValue)
	return isSlice || f.Type() == "stringToString"
}

// tidy returns a value in the one form that the flag library reads rightly.
func (f *typedFlag) tidy(text string) (string, error) {
	if name, _ := pflag.UnquoteUsage(f.flag); name == "HOST:PORT" {
		return f.tidyAddresses(text)
	}
	switch kind := f.Type(); kind {
	case "stringSlice":
		return strings.Join(typed.List(text), ","), nil
	case "stringToString":
		return spacedPairs.ReplaceAllString(strings.Trim(text, ", "), "$1"), nil
	case "intSlice":
		numbers := typed.List(text)
		for i, word := range numbers {
			if len(word) == 3 && word[0] == '0' && i > 0 {
				return "", errors.New("a comma parts two numbers here, so write each in digits alone")
			}
			number, err := typed.Number(word, largestOfType["int"])
			if err != nil {
				return "", err
			}
			numbers[i] = strconv.FormatUint(number, 10)
		}
		if len(numbers) == 0 {
			return "", errors.New("give a number")
		}
		return strings.Join(numbers, ","), nil
	case "duration":
		duration, err := ParseDuration(text)
		return duration.String(), err
	default:
		if largest, isNumber := largestOfType[kind]; isNumber {
			number, err := typed.Number(text, largest)
			return strconv.FormatUint(number, 10), err
		}
		return text, nil
	}
}

func (f *typedFlag) tidyAddresses(text string) (string, error) {
	addresses := []string{strings.TrimSpace(text)}
	if f.takesSeveral() {
		if addresses = typed.List(text); len(addresses) == 0 {
			return "", errors.New("give an address")
		}
	}
	for _, address := range addresses {
		if err := typed.CheckPort(address); err != nil {
			return "", err
		}
	}
	return strings.Join(addresses, ","), nil
}

var spacedPairs = regexp.MustCompile(`\s*([,=])\s*`)

// ParseDuration reads a length of time that a person has typed.
func ParseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(strings.Join(strings.Fields(text), ""))
	switch {
	case err != nil:
		return 0, fmt.Errorf("%.20q is no duration: give it a unit of ms, s, m or h, as in 500ms or 72h", text)
	case duration < 0:
		return 0, typed.ErrNegative
	}
	return duration, nil
}

// Check adds a test of sense to a flag. The test runs once the flag's variable has a typed value.
func Check(cmd *cobra.Command, name string, test func() error) {
	flag := cmd.Flag(name)
	flag.Value = checkedFlag{flag.Value, test}
}

type checkedFlag struct {
	pflag.Value
	test func() error
}

func (f checkedFlag) Set(text string) error {
	if err := f.Value.Set(text); err != nil {
		return err
	}
	return f.test()
}

// Between is a test for Check: a flag's variable must lie between two limits, or on one.
func Between[T int | uint64 | time.Duration](value *T, least, most T) func() error {
	return func() error {
		if *value < least || *value > most {
			return fmt.Errorf("give from %v to %v", least, most)
		}
		return nil
	}
}
