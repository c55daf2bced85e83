package parallel

import (
	"reflect"
	"sync"
)

// Memos holds one result of each type. The zero value is empty, and is safe for concurrent use.
type Memos struct{ byType sync.Map }

// Memoize returns the Result in memos, which only the first call computes.
func Memoize[Result any](memos *Memos, compute func() Result) Result {
	memo, exists := memos.byType.Load(reflect.TypeFor[Result]())
	if !exists {
		memo, _ = memos.byType.LoadOrStore(reflect.TypeFor[Result](), sync.OnceValue(compute))
	}
	getResult, _ := memo.(func() Result)
	return getResult()
}
