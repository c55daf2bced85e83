package api

import (
	"context"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/platform/quantity"
)

type quantityInput struct {
	Text     string           `query:"text" maxLength:"64" doc:"Such as 500kW, 0.02GWh, 80% or 2h."`
	Unit     string           `query:"unit" required:"true" enum:"kW,MW,kWh,MWh,min" doc:"The unit of a bare number."`
	Capacity client.WattHours `query:"capacity_wh" minimum:"0" doc:"If given, an energy may be a percentage of it."`
}

type parsedQuantity struct {
	Value int64 `json:"value" doc:"In watts, watt-hours or milliseconds."`
}

// parseQuantity lets the console read its fields with the parser of the command line.
func parseQuantity(_ context.Context, input *quantityInput) (parsedQuantity, error) {
	value, err := input.parseText()
	if err != nil {
		return parsedQuantity{}, newFinalRefusal(client.CodeInvalid, "%v", err)
	}
	return parsedQuantity{Value: value}, nil
}

func (q *quantityInput) parseText() (int64, error) {
	switch text := quantity.AddDefaultUnit(q.Text, q.Unit); {
	case q.Unit == "min":
		duration, err := quantity.ParseDuration(text)
		return duration.Milliseconds(), err
	case q.Unit == "kW" || q.Unit == "MW":
		power, err := quantity.ParsePower(text)
		return int64(power), err
	case q.Capacity > 0:
		floor, err := quantity.ParseFloor(text)
		return int64(floor.ResolveEnergy(q.Capacity)), err
	default:
		energy, err := quantity.ParseEnergy(text)
		return int64(energy), err
	}
}
