// Package deepcopy copies the exported fields of any value, which are the fields that a snapshot stores.
package deepcopy

import (
	"reflect"

	"zephra.example/zephra/internal/platform/largeslice"
)

// Copy returns a copy that shares no memory with value, which has no cycle. Unexported fields become zero, except in a
// type such as time.Time that has no others, which must be immutable.
func Copy[T any](value T) T {
	if detach := newDetacher(reflect.TypeFor[T](), map[reflect.Type]*detacher{}); detach != nil {
		detach(reflect.ValueOf(&value).Elem())
	}
	return value
}

// detacher replaces the references in an addressable value with copies. It is nil for a type that an assignment copies,
// so a slice of such elements takes one memory move.
type detacher func(reflect.Value)

// newDetacher returns the detacher of valueType. known holds those of the types that it has visited.
func newDetacher(valueType reflect.Type, known map[reflect.Type]*detacher) detacher {
	if visited, exists := known[valueType]; exists { // The type contains itself.
		return func(value reflect.Value) { (*visited)(value) }
	}
	var result detacher
	known[valueType] = &result
	defer delete(known, valueType)
	switch valueType.Kind() {
	case reflect.Struct:
		result = newStructDetacher(valueType, known)
	case reflect.Array:
		result = forEachElement(newDetacher(valueType.Elem(), known))
	case reflect.Slice:
		result = newReferenceDetacher(copySlice, forEachElement(newDetacher(valueType.Elem(), known)))
	case reflect.Pointer, reflect.Map:
		result = newReferenceDetacher(newTargetCopier(newDetacher(valueType.Elem(), known)), nil)
	default:
	}
	return result
}

func newReferenceDetacher(copyTarget func(reflect.Value) reflect.Value, detachCopy detacher) detacher {
	return func(value reflect.Value) {
		if !value.IsNil() {
			value.Set(copyTarget(value))
			if detachCopy != nil {
				detachCopy(value)
			}
		}
	}
}

func copySlice(value reflect.Value) reflect.Value {
	copied := reflect.MakeSlice(value.Type(), value.Len(), value.Len())
	largeslice.Copy(copied, value)
	return copied
}

// newTargetCopier returns a function that copies a pointer or a map, whose elements need detachElement.
func newTargetCopier(detachElement detacher) func(reflect.Value) reflect.Value {
	copyElement := func(element reflect.Value) (pointer reflect.Value) {
		pointer = reflect.New(element.Type())
		pointer.Elem().Set(element)
		if detachElement != nil {
			detachElement(pointer.Elem())
		}
		return pointer
	}
	return func(value reflect.Value) reflect.Value {
		if value.Kind() == reflect.Pointer {
			return copyElement(value.Elem())
		}
		result := reflect.MakeMapWithSize(value.Type(), value.Len())
		for key, element := range value.Seq2() {
			result.SetMapIndex(key, copyElement(element).Elem())
		}
		return result
	}
}

func forEachElement(detachElement detacher) detacher {
	if detachElement == nil {
		return nil
	}
	return func(value reflect.Value) {
		for index := range value.Len() {
			detachElement(value.Index(index))
		}
	}
}

func newStructDetacher(structType reflect.Type, known map[reflect.Type]*detacher) detacher {
	var exported, referring []int
	detachers := make([]detacher, structType.NumField())
	for index := range detachers {
		if field := structType.Field(index); field.IsExported() {
			exported, detachers[index] = append(exported, index), newDetacher(field.Type, known)
		}
		if detachers[index] != nil {
			referring = append(referring, index)
		}
	}
	dropsUnexported := len(exported) > 0 && len(exported) < len(detachers)
	if !dropsUnexported && len(referring) == 0 {
		return nil
	}
	return func(value reflect.Value) {
		if dropsUnexported {
			fresh := reflect.New(structType).Elem()
			for _, index := range exported {
				fresh.Field(index).Set(value.Field(index))
			}
			value.Set(fresh)
		}
		for _, index := range referring {
			detachers[index](value.Field(index))
		}
	}
}
