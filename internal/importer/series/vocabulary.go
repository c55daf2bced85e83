package series

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// wordSet is an allowlist of words in lower case. A column is selected or ignored without an option only if every word
// of its heading is in the set of its role.
type wordSet map[string]bool

func newWordSet(lists ...string) wordSet {
	words := wordSet{}
	for word := range strings.FieldsSeq(strings.Join(lists, " ")) {
		words[word] = true
	}
	return words
}

// Lists that several roles share.
const (
	connectiveWords = `the of in per for and pro je en par de du`
	wattWords       = `k w kw mw wh kwh mwh kwhr mwhr watt watts kilo mega kilowatt kilowatts megawatt megawatts watthour
		watthours kilowattstunden h hr hrs hour hours`
	intervalWords = `interval intervals period hourly half quarter halfhourly viertelstunde slot mtu isp ptu`
	marketWords   = `market day ahead dayahead da dam intraday real time realtime rt rtm spot auction wholesale
		epex n2ex apx eex nord pool nordpool elspot omie ercot caiso pjm miso nyiso aemo nem`
	identifierWords = `id ids no nr number serial ref reference code version sequence seq index row line account`
	moneyWords      = `price prices cost costs rate revenue fee fees credit credits earnings income lmp preis prijs prix
		vat gst tax incl excl inc exc ex`
	currencyWords = `$ € £ ¥ ₹ ₩ ₪ ₺ usd eur gbp aud cad nzd chf sek nok dkk pln czk huf ron bgn jpy inr zar sgd brl mxn
		euro euros dollar dollars pound pounds kr zł kč`
)

var (
	// wordPattern matches a word, a number, or a symbol that changes the meaning of a value.
	wordPattern = regexp.MustCompile(`n2ex|\pL+|\d+|[%°@\p{Sc}\x{FFFD}]`)
	// wordBoundaryPattern has a group for each side of a boundary in a name such as loadKW.
	wordBoundaryPattern = regexp.MustCompile(`([a-z]{2}|W[Hh]|[kKM]W)([A-Z][a-z]{2}|[kKM]W|\d)`)
)

// splitWords returns text in lower case, with spaces between the words of names such as loadKW or load_kw.
func splitWords(text string) string {
	for range 2 { // Matches of adjacent boundaries overlap.
		text = wordBoundaryPattern.ReplaceAllString(text, "$1 $2")
	}
	return strings.ToLower(strings.ReplaceAll(text, "_", " "))
}

// listWords returns the words, numbers and symbols of text, without a length such as "15 min".
func listWords(text string) []string {
	return wordPattern.FindAllString(statedLengthPattern.ReplaceAllString(splitWords(text), " "), -1)
}

// removePhrases returns words without each occurrence of phrases, whose words have another meaning alone.
func removePhrases(words, phrases []string) []string {
	text := " " + strings.Join(words, " ") + " "
	for _, phrase := range phrases {
		text = strings.ReplaceAll(text, " "+phrase+" ", " ")
	}
	return strings.Fields(text)
}

func isDigits(word string) bool { return strings.TrimFunc(word, unicode.IsDigit) == "" }

func removeNumbers(words []string) []string { return slices.DeleteFunc(words, isDigits) }

func (s wordSet) containsAny(words []string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return s[word] })
}

func (s wordSet) containsAll(words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return !s[word] })
}

// splitCompounds replaces each of words that is a concatenation of words of s, such as "startdate", by its parts.
func (s wordSet) splitCompounds(words []string) (parts []string) {
	const minPartLength, maxWordLength = 3, 40
	for _, word := range words {
		partsByEnd := map[int][]string{0: {}}
		for end := minPartLength; end <= len(word) && len(word) <= maxWordLength; end++ {
			for start := 0; start <= end-minPartLength && partsByEnd[end] == nil; start++ {
				if partsByEnd[start] != nil && s[word[start:end]] {
					partsByEnd[end] = append(slices.Clone(partsByEnd[start]), word[start:end])
				}
			}
		}
		if partsByEnd[len(word)] == nil {
			partsByEnd[len(word)] = []string{word}
		}
		parts = append(parts, partsByEnd[len(word)]...)
	}
	return parts
}
