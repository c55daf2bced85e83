package alarmlog

import (
	"fmt"
	"testing"
)

// BenchmarkManySubjects compares the scopes of an alarm for 16,000 stops.
func BenchmarkManySubjects(b *testing.B) {
	var scope Scope
	for index := range 16_000 {
		scope.Subjects = append(scope.Subjects, fmt.Sprint(index))
	}
	for b.Loop() {
		if !scope.Contains(Scope{Subjects: scope.Subjects[1:]}) {
			b.Fatal("the scope lacks its own subjects")
		}
	}
}
