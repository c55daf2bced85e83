package presenter

import (
	"reflect"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

// setIntegers gives each integer in value a distinct value. It returns the last one.
func setIntegers(value reflect.Value, last int64) int64 {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			last = setIntegers(value.Field(index), last)
		}
	case reflect.Array:
		for index := range value.Len() {
			last = setIntegers(value.Index(index), last)
		}
	case reflect.Int, reflect.Int64:
		last++
		reflect.NewAt(value.Type(), unsafe.Pointer(value.UnsafeAddr())).Elem().SetInt(last)
	default:
	}
	return last
}

func TestFleetSummaryTakesEverySumOfARegion(t *testing.T) {
	var region, fleet scopeSummary
	setIntegers(reflect.ValueOf(&region).Elem(), 0)
	region.Coverage, region.LastContact = client.Coverage{}, &client.Contact{
		StalenessMS: 7,
	} // setCoverage derives the first.
	fleet.addRegion(&region)
	require.Equal(t, region, fleet)
}
