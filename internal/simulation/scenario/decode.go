package scenario

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// decodeNode decodes node into target. Unlike yaml.Node.Decode, it refuses an unknown field, and accepts the
// duration 0, which is valid Go syntax. The library reports both only as text.
func decodeNode(node *yaml.Node, target any) error {
	if err := (nodeChecker{}).checkNode(node, reflect.TypeOf(target)); err != nil {
		return err
	}
	return node.Decode(target)
}

type typedNode struct {
	node   *yaml.Node
	target reflect.Type
}

// nodeChecker holds the visited nodes, so that aliases cause neither a cycle nor repeated work.
type nodeChecker map[typedNode]bool

// checkNode finds unknown fields under node, and gives each duration of 0 a unit.
func (c nodeChecker) checkNode(node *yaml.Node, target reflect.Type) error {
	if c[typedNode{node, target}] {
		return nil
	}
	c[typedNode{node, target}] = true
	switch value := cmp.Or(node.Alias, node); {
	case target.Kind() == reflect.Pointer:
		return c.checkNode(node, target.Elem())
	case reflect.PointerTo(target).Implements(reflect.TypeFor[yaml.Unmarshaler]()):
	case target == reflect.TypeFor[time.Duration]() && value.Value == "0":
		*node = yaml.Node{Kind: yaml.ScalarNode, Value: "0s", Line: node.Line}
	case value.Kind == yaml.MappingNode:
		return c.checkMapping(value, target)
	case value.Kind == yaml.SequenceNode:
		if target.Kind() == reflect.Slice { // Any other valid sequence lists mappings to merge.
			target = target.Elem()
		}
		for _, element := range value.Content {
			if err := c.checkNode(element, target); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c nodeChecker) checkMapping(node *yaml.Node, target reflect.Type) error {
	for index := 0; index < len(node.Content); index += 2 {
		key, valueType := node.Content[index], target
		switch {
		case key.ShortTag() == "!!merge":
		case target.Kind() == reflect.Map:
			valueType = target.Elem()
		case target.Kind() == reflect.Struct:
			valueType = findFieldType(target, key.Value)
		}
		if valueType == nil {
			return fmt.Errorf("line %d: unknown field %q", key.Line, key.Value)
		}
		if err := c.checkNode(node.Content[index+1], valueType); err != nil {
			return err
		}
	}
	return nil
}

// findFieldType returns the type of the field of structType that YAML calls name, or nil.
func findFieldType(structType reflect.Type, name string) reflect.Type {
	for field := range structType.Fields() {
		tag, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if field.IsExported() && tag != "-" && cmp.Or(tag, strings.ToLower(field.Name)) == name {
			return field.Type
		}
	}
	return nil
}
