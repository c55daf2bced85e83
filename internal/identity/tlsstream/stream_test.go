package tlsstream

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/identity/auth/authtest"
)

// connectClient returns the two ends of a connection. The client has sent greeting right behind its handshake.
func connectClient(t *testing.T, greeting string) (*tls.Conn, *Stream) {
	issuer, listener := authtest.NewIssuer(t), authtest.OpenListener(t)
	client := tls.Client(authtest.DialListener(t, listener), issuer.IssueSite("a").NewClientConfig())
	results := make(chan error, 1)
	go func() {
		_, err := client.Write([]byte(greeting))
		results <- err
	}()
	socket, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	handshake := NewHandshake(socket, issuer.IssueNode(1).NewMutualServerConfig())
	_, err = handshake.Detach()
	require.ErrorContains(t, err, "incomplete")
	require.NoError(t, handshake.Handshake())
	require.NoError(t, <-results)
	stream, err := handshake.Detach()
	require.NoError(t, err)
	require.Nil(t, handshake.Conn)
	return client, stream
}

func requireTransfer(t *testing.T, writer io.Writer, reader io.Reader, size int) {
	sent, received := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(sent[:size/2]) // The zeros at the end must not be taken for padding.
	_, err := writer.Write(sent)
	require.NoError(t, err)
	_, err = io.ReadFull(reader, received)
	require.NoError(t, err)
	require.Equal(t, sent, received)
}

func TestStreamTalksToTheStandardLibrary(t *testing.T) {
	client, stream := connectClient(t, "hello")
	greeting := make([]byte, 5)
	_, err := io.ReadFull(stream, greeting)
	require.NoError(t, err)
	require.Equal(t, "hello", string(greeting))
	for _, size := range []int{1, 300, maxContentSize, 2*maxContentSize + 1} {
		requireTransfer(t, stream, client, size)
		requireTransfer(t, client, stream, size)
		for range maxIdleCount {
			stream.ReleaseIdleCiphers()
		}
		require.Equal(t, []any{nil, nil}, []any{stream.input.aead, stream.output.aead})
		require.Zero(t, cap(stream.received)+cap(stream.unread))
	}
	require.NoError(t, stream.sendKeyUpdate(keyUpdateRequest))
	requireTransfer(t, stream, client, 10)
	requireTransfer(t, client, stream, 10)
	require.NoError(t, client.CloseWrite())
	_, err = stream.Read(greeting)
	require.Equal(t, io.EOF, err)
}

// newPipe returns a Stream that reads from input, and the cipher that seals records for it.
func newPipe(suite *cipherSuite, input io.Reader) (*Stream, *recordCipher) {
	sealer := recordCipher{suite: suite, secret: make([]byte, suite.newHash().Size())}
	socket := struct {
		io.Reader
		io.Writer
	}{input, io.Discard}
	return &Stream{socket: socket, input: sealer, output: sealer}, &sealer
}

func sealText(sealer *recordCipher, contentType byte, content string) []byte {
	return sealer.sealRecord(new(recordBuffer)[:], contentType, []byte(content))
}

func TestReadContinuesAfterATemporaryErrorAndAKeyUpdate(t *testing.T) {
	for _, suite := range cipherSuites {
		var input bytes.Buffer
		stream, sealer := newPipe(suite, iotest.TimeoutReader(iotest.OneByteReader(&input)))
		input.Write(sealText(sealer, contentHandshake, keyUpdateRequest))
		sealer.updateKey()
		input.Write(sealText(sealer, contentApplicationData, "data"))
		_, err := stream.Read(make([]byte, 1))
		require.ErrorIs(t, err, iotest.ErrTimeout)
		data, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.Equal(t, "data", string(data))
		require.Equal(t, sealer.secret, stream.output.secret)
	}
}

func TestInvalidRecordsDeliverNoData(t *testing.T) {
	for expected, createInput := range map[string]func(*recordCipher) []byte{
		"not authentic": func(c *recordCipher) []byte {
			c.sequence++
			return sealText(c, contentApplicationData, "reordered")
		},
		"no content type":  func(c *recordCipher) []byte { return sealText(c, 0, "") },
		"unexpected TLS":   func(c *recordCipher) []byte { return sealText(c, contentHandshake, "other") },
		"unexpected EOF":   func(c *recordCipher) []byte { return sealText(c, contentApplicationData, "cut")[:10] },
		"expected at most": func(*recordCipher) []byte { return []byte{contentApplicationData, 3, 3, 255, 255} },
		"which exceeds": func(c *recordCipher) []byte {
			return sealText(c, contentApplicationData, strings.Repeat("x", maxContentSize+1))
		},
		"have no data": func(c *recordCipher) (input []byte) {
			for range maxEmptyRecordCount + 1 {
				input = append(input, sealText(c, contentApplicationData, "")...)
			}
			return input
		},
	} {
		var input bytes.Buffer
		stream, sealer := newPipe(cipherSuites[tls.TLS_AES_128_GCM_SHA256], &input)
		input.Write(createInput(sealer))
		data, err := io.ReadAll(stream)
		require.ErrorContains(t, err, expected)
		require.Empty(t, data)
	}
}

func FuzzOnlySealedRecordsAreDelivered(f *testing.F) {
	suite := cipherSuites[tls.TLS_AES_128_GCM_SHA256]
	_, sealer := newPipe(suite, nil)
	record := sealText(sealer, contentApplicationData, "data")
	f.Add(slices.Repeat(record, 2))
	f.Fuzz(func(t *testing.T, input []byte) {
		stream, _ := newPipe(suite, bytes.NewReader(input))
		data, _ := io.ReadAll(stream)
		if bytes.HasPrefix(input, record) {
			require.Equal(t, "data", string(data))
		} else {
			require.Empty(t, data)
		}
	})
}
