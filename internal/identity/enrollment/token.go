package enrollment

import (
	"errors"
	"fmt"
	"io"
	"strings"
)

const maxTokenFileSize = 16 << 20

// Token lets one site enroll one key.
type Token struct {
	SiteID, Secret string
}

// FormatTokens returns a token file: one SITE:SECRET line for each token.
func FormatTokens(tokens []Token) (data []byte) {
	for _, token := range tokens {
		data = fmt.Appendf(data, "%s:%s\n", token.SiteID, token.Secret)
	}
	return data
}

// ReadTokens parses a token file. Its errors never quote the content.
func ReadTokens(input io.Reader) (tokens []Token, err error) {
	data, err := io.ReadAll(io.LimitReader(input, maxTokenFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxTokenFileSize {
		return nil, fmt.Errorf("the token file exceeds %d bytes", maxTokenFileSize)
	}
	for text := range strings.FieldsSeq(strings.TrimPrefix(string(data), "\ufeff")) {
		siteID, secret, _ := strings.Cut(text, ":")
		if siteID == "" || secret == "" {
			return nil, fmt.Errorf("token %d of the token file is not SITE:SECRET", len(tokens)+1)
		}
		tokens = append(tokens, Token{SiteID: siteID, Secret: secret})
	}
	if len(tokens) == 0 {
		return nil, errors.New("the token file is empty")
	}
	return tokens, nil
}
