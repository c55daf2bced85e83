package enrollment

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenFileErrorsOmitTheSecret(t *testing.T) {
	_, err := ReadTokens(strings.NewReader("a:zephra_A\r\nzephra_B\r\n"))
	require.EqualError(t, err, "token 2 of the token file is not SITE:SECRET")
}

func FuzzReadTokens(f *testing.F) {
	f.Add("\ufeffa:zephra_A\r\n\n b:c:d ")
	f.Fuzz(func(t *testing.T, text string) {
		if tokens, err := ReadTokens(strings.NewReader(text)); err == nil {
			decoded, err := ReadTokens(bytes.NewReader(append([]byte("\n"), FormatTokens(tokens)...)))
			require.NoError(t, err)
			require.Equal(t, tokens, decoded)
		}
	})
}
