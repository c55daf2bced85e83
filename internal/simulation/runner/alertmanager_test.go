package runner_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/simulation/process"
)

// webhookReceiver records a line for each alert that Alertmanager sends to it.
type webhookReceiver struct {
	mutex sync.Mutex
	lines string
}

func (r *webhookReceiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message struct {
		Alerts []struct {
			Status              string
			Labels, Annotations map[string]string
		}
	}
	if err := json.NewDecoder(request.Body).Decode(&message); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, alert := range message.Alerts {
		r.lines += fmt.Sprintln(request.URL.Path, alert.Status, alert.Labels["alarm"], alert.Annotations["scope"])
	}
}

func (r *webhookReceiver) getLines() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lines
}

// findProgram returns the path of the first of names that PATH has, or skips the test.
func (o *clusterOperator) findProgram(names ...string) string {
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	o.t.Skipf("PATH has none of %v", names)
	return ""
}

// startMonitoring runs Prometheus and Alertmanager with the example files, in which it replaces the addresses and
// shortens the polling intervals. It returns the URL of Alertmanager.
func (o *clusterOperator) startMonitoring(receiver *webhookReceiver) string {
	server := httptest.NewServer(receiver)
	o.t.Cleanup(server.Close)
	profile, err := config.LoadProfile(filepath.Join(o.directory, "read-only.yaml"))
	require.NoError(o.t, err)
	directory, addresses := o.t.TempDir(), loopbacktest.ReserveAddresses(o.t, 2)
	files := map[string]string{"zephra-ca.pem": string(profile.CACertificate), "zephra-token": profile.Token}
	replacer := strings.NewReplacer("https://receiver.example", server.URL, "alertmanager.example:9093", addresses[1],
		"_interval: 15s", "_interval: 1s", "group_interval: 1m", "group_interval: 1s")
	for _, name := range []string{"prometheus.yml", "alerts.yml", "alertmanager.yml"} {
		content, err := os.ReadFile(filepath.Join(moduleRoot, "deploy", "prometheus", name))
		require.NoError(o.t, err)
		files[name] = regexp.MustCompile(`"a\.example.*"`).
			ReplaceAllString(replacer.Replace(string(content)), `"`+strings.Join(profile.Endpoints, `", "`)+`"`)
		require.NotContains(o.t, files[name], ".example")
	}
	for name, content := range files {
		require.NoError(o.t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	startServer := func(name, address string, arguments ...string) {
		configPath := filepath.Join(directory, name+".yml")
		arguments = append(arguments, "--config.file="+configPath, "--web.listen-address="+address)
		child := &process.Process{Arguments: arguments, LogPath: filepath.Join(o.directory, name+".log")}
		require.NoError(o.t, child.Start())
		o.t.Cleanup(child.Kill)
	}
	startServer("prometheus", addresses[0], o.findProgram("prometheus"), "--storage.tsdb.path="+o.t.TempDir())
	startServer("alertmanager", addresses[1], o.findProgram("prometheus-alertmanager", "alertmanager"),
		"--storage.path="+o.t.TempDir(), "--cluster.listen-address=")
	return "http://" + addresses[1]
}
