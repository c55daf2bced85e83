package relay

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
)

// Constants of SOCKS5 (RFC 1928) and its username authentication (RFC 1929).
const (
	socksVersion   = 5
	authVersion    = 1
	methodUsername = 2
	commandConnect = 1
	addressIPv4    = 1
	replySuccess   = 0
	replyRefused   = 5
)

// readRoute runs the server side of a SOCKS5 handshake up to, but excluding, the reply to CONNECT.
// It accepts only IPv4 destinations, and ignores the password.
func readRoute(connection io.ReadWriter) (route, error) {
	methods, err := readField(connection, socksVersion)
	if err != nil {
		return route{}, err
	}
	if !bytes.Contains(methods, []byte{methodUsername}) {
		return route{}, fmt.Errorf("SOCKS5 methods %v lack username authentication", methods)
	}
	if _, err := connection.Write([]byte{socksVersion, methodUsername}); err != nil {
		return route{}, err
	}
	username, err := readField(connection, authVersion)
	if err != nil {
		return route{}, err
	}
	if len(username) == 0 {
		return route{}, errors.New("SOCKS5 username is empty")
	}
	if _, err := readField(connection); err != nil {
		return route{}, err
	}
	if _, err := connection.Write([]byte{authVersion, replySuccess}); err != nil {
		return route{}, err
	}
	address, err := readAfterPrefix(connection, []byte{socksVersion, commandConnect, 0, addressIPv4}, 6)
	if err != nil {
		return route{}, err
	}
	target := netip.AddrPortFrom(netip.AddrFrom4([4]byte(address)), binary.BigEndian.Uint16(address[4:]))
	return route{client: string(username), target: target.String()}, nil
}

// readField reads prefix, a length byte and that many bytes, which it returns.
func readField(reader io.Reader, prefix ...byte) ([]byte, error) {
	length, err := readAfterPrefix(reader, prefix, 1)
	if err != nil {
		return nil, err
	}
	return readAfterPrefix(reader, nil, int(length[0]))
}

func readAfterPrefix(reader io.Reader, prefix []byte, length int) ([]byte, error) {
	data := make([]byte, len(prefix)+length)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, err
	}
	rest, found := bytes.CutPrefix(data, prefix)
	if !found {
		return nil, fmt.Errorf("SOCKS5 message starts with %v, expected %v", data[:len(prefix)], prefix)
	}
	return rest, nil
}

func writeReply(writer io.Writer, code byte) error {
	_, err := writer.Write([]byte{socksVersion, code, 0, addressIPv4, 0, 0, 0, 0, 0, 0})
	return err
}
