package tariff

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileSize is the largest tariff file, in bytes.
const MaxFileSize = 32 << 20

// ReadFile calls Parse on the file at path.
func ReadFile(path, label string) (*Tariff, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	tariff, err := Parse(data, label)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return tariff, nil
}

// Parse reads the URDB rate anywhere in a JSON document: bare, in an array or in an API reply.
// If the document has several, label must be the label or the name of one.
func Parse(data []byte, label string) (*Tariff, error) { return parseDocument(data, label, false) }

// ParseSaved reads the Source of a saved tariff. An earlier release may have accepted a field that Parse refuses;
// Unbilled names each such field.
func ParseSaved(source string) (*Tariff, error) { return parseDocument([]byte(source), "", true) }

func parseDocument(data []byte, label string, isSaved bool) (*Tariff, error) {
	if len(data) > MaxFileSize {
		return nil, fmt.Errorf("the tariff exceeds the limit of %d MiB", MaxFileSize>>20)
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, err
	}
	var document any
	if err := json.Unmarshal(data, &document); err != nil {
		if syntax, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
			err = fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntax.Offset], []byte("\n")), err)
		}
		return nil, fmt.Errorf("the tariff is not valid JSON: %w", err)
	}
	rates := slices.CompactFunc(findRates(document), func(a, b object) bool { return reflect.DeepEqual(a, b) })
	if len(rates) == 0 {
		return nil, fmt.Errorf("the document has no URDB rate: no object has any of %q", chargeKeys)
	}
	var labels []string
	for _, rate := range rates[:min(len(rates), 20)] {
		labels = append(labels, fmt.Sprintf("%q (%s)", rate.getText("label"), rate.getText("name")))
	}
	rates = slices.DeleteFunc(rates, func(rate object) bool {
		return label != "" && rate.getText("label") != label && rate.getText("name") != label
	})
	if len(rates) != 1 {
		return nil, fmt.Errorf(
			"%d rates match label %q; set --rate to one of %s",
			len(rates),
			label,
			strings.Join(labels, ", "),
		)
	}
	return convertRate(rates[0], isSaved)
}

// chargeKeys identify an object as a rate.
var chargeKeys = []string{"energyratestructure", "demandratestructure", "flatdemandstructure"}

// object is a JSON object with keys in lower case and no null values.
type object map[string]any

func newObject(members map[string]any) object {
	result := object{}
	for _, key := range slices.Sorted(maps.Keys(members)) {
		if members[key] != nil {
			result[strings.ToLower(strings.TrimSpace(key))] = members[key]
		}
	}
	return result
}

func (o object) getText(key string) string {
	text, _ := o[key].(string)
	return strings.TrimSpace(text)
}

func (o object) isRate() bool {
	return slices.ContainsFunc(chargeKeys, func(key string) bool { return o[key] != nil })
}

func findRates(value any) []object {
	var rates []object
	switch value := value.(type) {
	case string: // Some tools save a reply as a JSON string.
		var nested any
		if json.Unmarshal([]byte(value), &nested) == nil {
			return findRates(nested)
		}
	case []any:
		for _, element := range value {
			rates = append(rates, findRates(element)...)
		}
	case map[string]any:
		members := newObject(value)
		if members.isRate() {
			return []object{members}
		}
		if rate := convertBulkRate(members); rate.isRate() {
			return []object{rate}
		}
		for _, key := range slices.Sorted(maps.Keys(members)) {
			rates = append(rates, findRates(members[key])...)
		}
	}
	return rates
}
