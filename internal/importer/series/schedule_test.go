package series

import (
	"math"
	"strings"
	"testing"
	"time"
)

func FuzzReadSchedule(f *testing.F) {
	f.Add("start,MW\n2027-07-14 18:00,1.5\n2027-07-14 18:15,-2\n")
	f.Add("Date;HE;MWh\n07/14/2027;1;1,5\n07/14/2027;2;\n")
	f.Add("start,end,kWh\n2027-07-14 17:00,2027-07-14 18:00,5\n")
	f.Fuzz(func(t *testing.T, text string) {
		file, err := ReadSchedule(strings.NewReader(text), Options{Location: time.UTC})
		if err == nil && (file.Step <= 0 || file.CountGaps() == len(file.Values)) {
			t.Fatalf("expected an error or a power, actual %+v", file)
		}
		for _, powerKW := range file.Values {
			if math.IsInf(powerKW, 0) {
				t.Fatalf("expected finite powers, actual %v", file.Values)
			}
		}
	})
}
