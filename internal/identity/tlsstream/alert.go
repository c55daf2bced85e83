package tlsstream

import "fmt"

// The alerts of RFC 8446, section 6. A receiver ignores the level.
const (
	levelWarning = 1
	levelFatal   = 2

	alertCloseNotify       = 0
	alertUnexpectedMessage = 10
	alertBadRecordMAC      = 20
	alertRecordOverflow    = 22
	alertIllegalParameter  = 47
	alertDecodeError       = 50
	alertUserCanceled      = 90
)

// protocolError is a violation of TLS by the peer, which gets alert.
type protocolError struct {
	alert  byte
	reason string
}

func newProtocolError(alert byte, format string, arguments ...any) error {
	return protocolError{alert, fmt.Sprintf(format, arguments...)}
}

func (e protocolError) Error() string { return e.reason }
