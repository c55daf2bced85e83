package relay

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
)

// Constants of SOCKS5 (RFC 1928) and its username authentication (RFC 1929).
const (
	socksVersion   = 5
	authVersion    = 1
	methodUsername = 2
	commandConnect = 1
	addressIPv4    = 1
	addressName    = 3
	addressIPv6    = 4
	replySuccess   = 0
	replyRefused   = 5
)

// readRoute runs the server side of a SOCKS5 handshake up to, but excluding, the reply to CONNECT.
// It ignores the password.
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
	host, err := readConnectHost(connection)
	if err != nil {
		return route{}, err
	}
	var port uint16
	err = binary.Read(connection, binary.BigEndian, &port)
	return route{client: string(username), target: net.JoinHostPort(host, strconv.Itoa(int(port)))}, err
}

// readConnectHost reads a CONNECT request up to its port.
func readConnectHost(reader io.Reader) (string, error) {
	addressType, err := readAfterPrefix(reader, []byte{socksVersion, commandConnect, 0}, 1)
	if err != nil {
		return "", err
	}
	if addressType[0] == addressName {
		name, err := readField(reader)
		return string(name), err
	}
	length, isKnown := map[byte]int{addressIPv4: net.IPv4len, addressIPv6: net.IPv6len}[addressType[0]]
	if !isKnown {
		return "", fmt.Errorf("SOCKS5 address type %d is unknown", addressType[0])
	}
	address, err := readAfterPrefix(reader, nil, length)
	return net.IP(address).String(), err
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
