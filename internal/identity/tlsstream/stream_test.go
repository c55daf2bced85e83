package tlsstream

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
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
	handshake := NewServer(issuer.IssueNode(1).NewMutualServerConfig()).NewHandshake(socket)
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
	stream.sendKeyUpdate(keyUpdateRequest)
	requireTransfer(t, stream, client, 10)
	requireTransfer(t, client, stream, 10)
	require.NoError(t, client.CloseWrite())
	_, err = stream.Read(greeting)
	require.Equal(t, io.EOF, err)
}

func TestCloseWriteSendsCloseNotify(t *testing.T) {
	client, stream := connectClient(t, "")
	stream.CloseWrite()
	_, err := client.Read(make([]byte, 1))
	require.Equal(t, io.EOF, err, "the socket is still open")
	_, err = stream.Write([]byte("late"))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestKeyIsUpdatedBeforeItsLimit(t *testing.T) {
	var wire bytes.Buffer
	reader, _ := newPipe(cipherSuites[tls.TLS_AES_128_GCM_SHA256], &wire)
	reader.input.sequence = maxRecordsPerKey - 1
	writer := &Stream{socket: &wire, output: reader.input}
	requireTransfer(t, writer, reader, 2*maxContentSize)
	require.Equal(t, uint64(1), writer.output.sequence)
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
		input.Write(sealText(sealer, contentHandshake, keyUpdateRequest[:2]))
		input.Write(sealText(sealer, contentHandshake, keyUpdateRequest[2:]))
		sealer.updateKey()
		input.Write(sealText(sealer, 0, "data"+string(rune(contentApplicationData))+"\x00")) // The zeros are padding.
		input.Write(sealText(sealer, contentAlert, string([]byte{levelWarning, alertUserCanceled})))
		input.Write(sealText(sealer, contentAlert, string([]byte{levelFatal, alertCloseNotify})))
		input.Write(sealText(sealer, contentApplicationData, "ignored"))
		_, err := stream.Read(make([]byte, 1))
		require.ErrorIs(t, err, iotest.ErrTimeout)
		data, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.Equal(t, "data", string(data))
		require.Equal(t, sealer.secret, stream.output.secret)
	}
}

// The client's own cipher cannot produce these records, so a copy of the stream's does. crypto/tls reads the alert.
func TestInvalidRecordsDeliverNoDataAndGetTheirAlert(t *testing.T) {
	type input func(*recordCipher) []byte
	seal := func(contentType byte, contents ...string) input {
		return func(c *recordCipher) (records []byte) {
			for _, content := range contents {
				records = append(records, sealText(c, contentType, content)...)
			}
			return records
		}
	}
	overlong := "x" + string(rune(contentApplicationData)) + strings.Repeat("\x00", maxContentSize-1)
	for _, test := range []struct {
		expectedError, expectedAlert string
		createInput                  input
	}{
		{"not authentic", "bad record MAC", func(c *recordCipher) []byte {
			c.sequence++
			return sealText(c, contentApplicationData, "reordered")
		}},
		{"outer type 20", "unexpected message", func(*recordCipher) []byte { return []byte{20, 3, 3, 0, 1, 1} }},
		{"expected at most", "record overflow", func(*recordCipher) []byte { return []byte{23, 3, 3, 255, 255} }},
		{"which exceeds", "record overflow", seal(contentApplicationData, strings.Repeat("x", maxContentSize+1))},
		{"which exceeds", "record overflow", seal(0, overlong)},
		{"no content type", "unexpected message", seal(0, "")},
		{"of type 20", "unexpected message", seal(20, "\x01")},
		{"of type 21", "unexpected message", seal(contentAlert, "")},
		{"of type 22", "unexpected message", seal(contentHandshake, "")},
		{"expected 2", "error decoding message", seal(contentAlert, "\x01\x00\x01\x00")},
		{"handshake message", "unexpected message", seal(contentHandshake, "other")},
		{"handshake message", "unexpected message", seal(contentHandshake, keyUpdate+keyUpdate)},
		{"request_update 2", "illegal parameter", seal(contentHandshake, keyUpdate[:4]+"\x02")},
		{"interrupts", "unexpected message", func(c *recordCipher) []byte {
			return append(sealText(c, contentHandshake, keyUpdate[:1]), sealText(c, contentApplicationData, "x")...)
		}},
		{"have no data", "unexpected message", seal(contentApplicationData, make([]string, maxEmptyRecordCount+1)...)},
	} {
		client, stream := connectClient(t, "")
		_, err := client.NetConn().Write(test.createInput(new(stream.input)))
		require.NoError(t, err)
		length, err := stream.Read(make([]byte, 1))
		require.ErrorContains(t, err, test.expectedError)
		require.Zero(t, length)
		_, err = client.Read(make([]byte, 1))
		require.ErrorContains(t, err, "remote error: tls: "+test.expectedAlert, test.expectedError)
		_, err = stream.Write([]byte("late"))
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestTruncatedRecordAndFatalAlertAreNoEndOfData(t *testing.T) {
	suite := cipherSuites[tls.TLS_AES_128_GCM_SHA256]
	_, sealer := newPipe(suite, nil)
	record := sealText(sealer, contentAlert, string([]byte{levelWarning, alertDecodeError}))
	for expected, input := range map[string][]byte{"unexpected EOF": record[:10], "alert 50": record} {
		stream, _ := newPipe(suite, bytes.NewReader(input))
		_, err := io.ReadAll(stream)
		require.ErrorContains(t, err, expected)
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
