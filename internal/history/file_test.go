package history

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const headerLine = `{"t":0,"header":{"version":1,"clock":"a"}}` + "\n"

type recordList []Record

func (l *recordList) Append(record Record) { *l = append(*l, record) }

func appendToFile(t *testing.T, path string, records ...Record) []byte {
	t.Helper()
	writer, err := OpenWriter(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records {
		writer.Append(record)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func assertRecords(t *testing.T, content []byte, expected ...Record) {
	t.Helper()
	var actual recordList
	err := Decode(bytes.NewReader(content), &actual)
	actual = slices.DeleteFunc(actual, func(record Record) bool { return record.Header != nil })
	if err != nil || !reflect.DeepEqual(recordList(expected), actual) {
		t.Errorf("records: expected %+v, actual %+v, error %v", expected, actual, err)
	}
}

func TestInterruptedWriteLosesOnlyItsRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "site"+Extension)
	first := Record{Time: 1 << 60, Site: "north-0", Battery: &Battery{ChargeWh: 1.0 / 3, Power: -5, Until: 9}}
	second := Record{Time: 2, Site: "north-0", Boot: &Boot{BootID: 1<<64 - 1}}
	third := Record{Time: 3, Site: "north-0", Fallback: &Fallback{}}
	content := appendToFile(t, path, first, second)
	assertRecords(t, content, first, second)

	content = content[:len(content)-5]
	assertRecords(t, content, first)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	assertRecords(t, appendToFile(t, path, third), first, third)
}

func TestDecodeNamesTheBadLine(t *testing.T) {
	for input, expected := range map[string]string{
		`{"t":1}` + "\n":                  "line 1: expected a header",
		`{"header":{"version":2}}` + "\n": "format version is 2",
		headerLine + "{\n" + headerLine:   "line 2",
	} {
		err := Decode(strings.NewReader(input), &recordList{})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("input %q: expected error %q, actual %v", input, expected, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(headerLine + `{"t":1,"site":"a","apply":{"v":[1,2],"share":3}}` + "\n{")
	f.Fuzz(func(t *testing.T, input string) {
		var records recordList
		expectedCount := 0
		for line := range strings.Lines(input) {
			if strings.HasSuffix(line, "\n") && json.Valid([]byte(line)) {
				expectedCount++
			}
		}
		if err := Decode(strings.NewReader(input), &records); err == nil && len(records) != expectedCount {
			t.Errorf("record count: expected %d, actual %d", expectedCount, len(records))
		}
	})
}
