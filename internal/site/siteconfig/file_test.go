package siteconfig

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const (
	validSite = `{"id": "a", "certificate_file": "a.pem", "key_file": "/a.key", "data_directory": "a",
		"battery": {"capacity_wh": 100, "rated_power_w": 50, "initial_charge_wh": 70}}`
	validFile = `{"version": 1, "nodes": ["127.0.0.1:1"], "ca_file": "ca.pem", "battery_state_file": "b", "sites": [` + validSite + `]}`
)

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "site.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestLoadResolvesPathsAndDefaults(t *testing.T) {
	path := writeFile(t, validFile)
	config, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	if site := config.Sites[0]; config.CAFile != filepath.Join(filepath.Dir(path), "ca.pem") ||
		config.HistoryFile != "" ||
		site.KeyFile != "/a.key" ||
		site.Battery.Efficiency != DefaultEfficiency {
		t.Fatalf("config is %+v, expected resolved paths and the default efficiency", config)
	}
}

func TestLoadNamesTheInvalidField(t *testing.T) {
	for expected, replacement := range map[string][2]string{
		"version is 2":                                {`"version": 1`, `"version": 2`},
		`unknown field "node"`:                        {`"nodes"`, `"node"`},
		"nodes[0]: address 127.0.0.1: missing port":   {`:1"`, `"`},
		"sites[0]: battery: initial_charge_wh is 101": {`70`, `101`},
		`events[0]: action is "x"`:                    {`70`, `70, "events": [{"action": "x"}]`},
		`sites[1]: duplicate id "a"`:                  {validSite, validSite + "," + validSite},
		"sites has 0 entries":                         {validSite, ""},
	} {
		_, err := Load(writeFile(t, strings.Replace(validFile, replacement[0], replacement[1], 1)))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(validFile)
	f.Fuzz(func(t *testing.T, text string) {
		path := writeFile(t, text)
		config, err := Load(path)
		if err != nil {
			return
		}
		if err := Save(path, config); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err != nil {
			t.Fatalf("saved config is invalid: %v", err)
		}
	})
}
