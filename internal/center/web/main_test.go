package web_test

import (
	"testing"

	"zephra.example/zephra/internal/center/web/webtest"
)

func TestMain(m *testing.M) { webtest.RunInOneProcess(m) }
