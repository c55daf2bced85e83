package fleet

import (
	"encoding/json"
	"fmt"
	"math"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/codec"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const commandFormatVersion = 1

// Encode returns the command's log entry. Rounds are varints; the rare and varied requests are JSON.
func (c *Command) Encode() ([]byte, error) {
	encodedRequests, err := json.Marshal(c.Requests)
	if err != nil {
		return nil, fmt.Errorf("encode requests: %w", err)
	}
	requests := string(encodedRequests)
	return codec.Append(make([]byte, 0, 256+4*len(c.Setpoints)), func(coder *codec.Codec) { c.code(coder, &requests) }), nil
}

// DecodeCommand decodes a log entry. The empty entry that starts a term is an empty command.
func DecodeCommand(data []byte) (*Command, error) {
	command, requests := &Command{}, ""
	if len(data) == 0 {
		return command, nil
	}
	if err := codec.Decode(data, func(coder *codec.Codec) { command.code(coder, &requests) }); err != nil {
		return nil, err
	}
	return command, json.Unmarshal([]byte(requests), &command.Requests)
}

func (c *Command) code(coder *codec.Codec, requests *string) {
	codec.FormatVersion(coder, commandFormatVersion)
	if codec.Uint(coder, &c.Kind); c.Kind >= KindCount {
		coder.Fail("unknown command kind %d", c.Kind)
	}
	codec.Int(coder, &c.Time)
	codec.String(coder, requests, math.MaxInt32)
	c.Renewals.code(coder, wire.CodeAnchor)
	c.Expiries.code(coder, wire.CodeAnchor)
	c.Acknowledgements.code(coder, func(coder *codec.Codec, ack *escrow.Acknowledgement) {
		wire.CodeVersion(coder, &ack.Version)
		codec.Uint(coder, &ack.Sequence)
		codec.Int(coder, &ack.Held)
	})
	c.Adoptions.code(coder, wire.CodeFloors)
	c.Shares.code(coder, codec.Int)
	codec.Uint(coder, &c.EvidenceTerm)
	codec.Uint(coder, &c.RebalanceIndex)
	codec.Uint(coder, &c.AuditedSequence)
	codec.Slice(coder, &c.Goals, MaxSiteCount, codec.Int)
	codec.Bool(coder, &c.FinishesRebalance)
	c.Setpoints.code(coder, codec.Int)
	codec.Bool(coder, &c.IssuesAllEnvelopes)
	c.Plans.code(coder, codePlan)
	codec.Slice(coder, &c.RegionPower, MaxRegionCount, codec.Int)
}

// code stores each site index as its difference, modulo 2^32, from the previous one.
func (v *SiteValues[T]) code(coder *codec.Codec, codeValue func(*codec.Codec, *T)) {
	var previous units.SiteIndex
	codec.Slice(coder, v, MaxSiteCount, func(coder *codec.Codec, item *SiteValue[T]) {
		difference := item.Site - previous
		codec.Uint(coder, &difference)
		previous += difference
		item.Site = previous
		codeValue(coder, &item.Value)
	})
}
