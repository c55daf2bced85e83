// Package feed gives a gateway the committed state of its own sites. A Subscriber on the gateway names those sites to
// two voters, whose Publishers send their state and then each change. Messages may be lost or repeated: after a gap,
// the Subscriber starts that subscription again. The package performs no I/O and reads no clock.
package feed

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	formatVersion = 1
	// maxInterestCount bounds a request, and with it the time for which a voter cannot apply an entry.
	maxInterestCount = 1024
	// maxChangeCount bounds the sites in an update, so that a gateway starts sending before a large entry is encoded.
	maxChangeCount = 2048
	// maxTextSize bounds a site ID or a key hash, and maxPartSize the settings or the changes of an update.
	maxTextSize = 1 << 10
	maxPartSize = 32 << 20
)

// getNextNumber numbers a subscription or a stream. now keeps it from repeating a number of an earlier process.
func getNextNumber(previous uint64, now units.Instant) uint64 { return max(previous+1, uint64(now)) }

// level is how much a gateway needs to know about a site.
type level uint8

const (
	levelNone level = iota
	// levelAccess suffices for a spare connection.
	levelAccess
	levelEnvelopes
)

// interest sets the level of one site. The voter answers any level but levelNone with a siteRecord.
type interest struct {
	siteID string
	level  level
}

// request is a gateway's message. The voter answers each with an update.
type request struct {
	// subscription is zero if the gateway follows another voter. sequence counts its requests from 1.
	subscription, sequence uint64
	interests              []interest
}

func (r *request) code(c *codec.Codec) {
	codec.FormatVersion(c, formatVersion)
	codec.Uint(c, 1, &r.subscription)
	codec.Uint(c, 2, &r.sequence)
	codec.List(c, 3, &r.interests, maxInterestCount, func(c *codec.Codec, interest *interest) {
		codec.String(c, 1, &interest.siteID, maxTextSize)
		codec.Uint(c, 2, &interest.level)
	})
}

// Header is the part of a voter's state that every update carries.
type Header struct {
	Version   lease.Version
	Status    replica.Status
	Calendar  contact.SavedCalendar
	SiteCount int
	// KeepsFloors is the wire.Grant.KeepsFloors of the voter's envelopes.
	KeepsFloors bool
}

// Settings is the part of a voter's state that is sent, as JSON, only after it has changed.
type Settings struct {
	Membership replica.Membership
	Tokens     credential.Tokens
}

// siteRecord is the whole state of one site. envelope is zero at levelAccess and for a site without a lease.
type siteRecord struct {
	siteID       string
	isRegistered bool
	access       credential.SiteAccess
	envelope     lease.Envelope
}

// update is a voter's message.
type update struct {
	// subscription is the gateway's number, and stream the voter's. stream is zero if the voter has no such
	// subscription. sequence counts the updates of a stream from 1.
	subscription, stream, sequence uint64
	header                         Header
	settings                       string
	records                        []siteRecord
	// changes holds changeCount sites, in the layouts of codeSite and codeFields.
	changes     string
	changeCount int
}

func (u *update) code(c *codec.Codec) {
	codec.FormatVersion(c, formatVersion)
	codec.Uint(c, 1, &u.subscription)
	codec.Uint(c, 2, &u.stream)
	codec.Uint(c, 3, &u.sequence)
	codec.Struct(c, 4, &u.header, codeHeader)
	codec.String(c, 5, &u.settings, maxPartSize)
	codec.List(c, 6, &u.records, maxChangeCount, codeRecord)
	codec.String(c, 7, &u.changes, maxPartSize)
	codec.Int(c, 8, &u.changeCount)
}

func codeHeader(c *codec.Codec, header *Header) {
	codec.Struct(c, 1, &header.Version, wire.CodeVersion)
	codec.Uint(c, 2, &header.Status.Leader)
	codec.Uint(c, 3, &header.Status.Term)
	codec.Bool(c, 4, &header.Status.CaughtUp)
	codec.Bool(c, 5, &header.Status.HasQuorum)
	codeTime(c, 6, &header.Calendar.NewestTime)
	codec.Int(c, 7, &header.Calendar.AcceptedSteps)
	codec.Int(c, 8, &header.Calendar.HeldStep)
	codec.Int(c, 9, &header.SiteCount)
	codec.List(c, 12, &header.Calendar.RecentSteps, contact.MaxRecentStepCount, codeAcceptedStep)
	codec.Bool(c, 13, &header.KeepsFloors)
}

func codeAcceptedStep(c *codec.Codec, step *contact.AcceptedStep) {
	codec.Int(c, 1, &step.Time)
	codec.Int(c, 2, &step.Size)
}

func codeTime(c *codec.Codec, tag codec.Tag, value *time.Time) {
	var milliseconds fleet.UnixMilli
	if !value.IsZero() {
		milliseconds = fleet.UnixMilli(value.UnixMilli())
	}
	codec.Int(c, tag, &milliseconds)
	if c.IsDecoding() && milliseconds != 0 {
		*value = milliseconds.Time()
	}
}

func codeRecord(c *codec.Codec, record *siteRecord) {
	codec.String(c, 1, &record.siteID, maxTextSize)
	codec.Bool(c, 2, &record.isRegistered)
	codec.Uint(c, 3, &record.access.Index)
	codec.Int(c, 4, &record.access.Capacity)
	codec.Int(c, 5, &record.access.RatedPower)
	codec.String(c, 6, &record.access.Key.KeyHash, maxTextSize)
	codec.Bool(c, 7, &record.access.Key.IsRevoked)
	codec.Bool(c, 8, &record.access.IsRetired)
	codec.Struct(c, 9, &record.envelope, wire.CodeEnvelope)
}
