package main

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"peers/internal/wire"
)

// writeCertificates writes a temporary ECDSA P-256 CA, server certificate and client certificate to dataDirectory.
func writeCertificates() {
	var authority *x509.Certificate
	var authorityKey *ecdsa.PrivateKey
	for _, role := range []string{"ca", "server", "client"} {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		exitOnError(err)
		template := &x509.Certificate{
			Subject:               pkix.Name{CommonName: role},
			DNSNames:              []string{"localhost"},
			BasicConstraintsValid: true,
			NotBefore: time.Now().
				Add(-time.Hour),
			NotAfter: time.Now().Add(time.Hour),
			KeyUsage: x509.KeyUsageDigitalSignature,
		}
		if role == "ca" {
			template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
			authority, authorityKey = template, key
		}
		certificateDER, err := x509.CreateCertificate(rand.Reader, template, authority, &key.PublicKey, authorityKey)
		exitOnError(err)
		keyDER, err := x509.MarshalPKCS8PrivateKey(key)
		exitOnError(err)
		prefix := filepath.Join(dataDirectory, role)
		exitOnError(
			os.WriteFile(
				prefix+".pem",
				pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
				0o600,
			),
		)
		exitOnError(
			os.WriteFile(prefix+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600),
		)
	}
}

func startBareServer(address string) (server *os.Process, w *workload, openStream func(siteIndex int) wire.Stream) {
	writeCertificates()
	path, err := os.Executable()
	exitOnError(err)
	server = startServer(path, "-mode", "server", "-listen-address", address,
		"-sites", strconv.Itoa(*siteCount), "-workers", strconv.Itoa(*workerCount), dataDirectory)
	config, err := wire.LoadTLSConfig(dataDirectory, "client")
	exitOnError(err)
	openStream = func(siteIndex int) (stream wire.Stream) {
		retryUntilSuccess("connect to "+address, func(context.Context) (err error) {
			stream, err = wire.DialTLS(getSiteDialAddress(siteIndex, address), config)
			return err
		})
		exitOnError(wire.RegisterSite(stream, siteIndex))
		return stream
	}
	operator := openStream(wire.OperatorIndex)
	return server, &workload{submitOrder: func(_ context.Context, values [][]byte) error {
		if err := operator.SendFrame(bytes.Join(values, nil)); err != nil {
			return err
		}
		_, err := operator.ReceiveFrame()
		return err
	}}, openStream
}

func measureBare() {
	server, w, openStream := startBareServer(allocateAddress(0))
	idleRSS := readProcField(server, "status", "VmRSS")
	senders := connectSites(func(siteIndex int) reportSender {
		stream := openStream(siteIndex)
		go func() {
			for {
				value, err := stream.ReceiveFrame()
				if err != nil {
					return
				}
				w.recordReceipt(siteIndex, value, time.Now())
			}
		}()
		return stream.SendFrame
	})

	// Orders without reports isolate the CPU time per sent value.
	const isolatedOrderCount = 30
	startCPU := readCPUTime(server)
	for range isolatedOrderCount {
		w.runOrder(nil)
		time.Sleep(20 * time.Millisecond)
	}
	fmt.Printf(
		"cpu_us_per_value=%.1f\n",
		(readCPUTime(server)-startCPU).Seconds()*1e6/float64(isolatedOrderCount**siteCount),
	)

	// Reports without orders isolate the CPU time per received report.
	w.startReports(senders)
	startCPU, startReportCount := readCPUTime(server), w.reportCount.Load()
	time.Sleep(wire.ReportInterval)
	fmt.Printf(
		"cpu_us_per_report=%.1f\n",
		(readCPUTime(server)-startCPU).Seconds()*1e6/float64(w.reportCount.Load()-startReportCount),
	)

	w.measureOrders(server)
	fmt.Printf(
		"rss_kib_per_connection=%.1f\n",
		float64(readProcField(server, "status", "VmRSS")-idleRSS)/float64(*siteCount),
	)

	const handshakeCount = 1200
	for range 3 {
		streams := make([]wire.Stream, handshakeCount)
		var group sync.WaitGroup
		startTime, startCPU := time.Now(), readCPUTime(server)
		for index := range streams {
			group.Go(func() { streams[index] = openStream(*siteCount + index) })
		}
		group.Wait()
		fmt.Printf(
			"handshakes count=%d elapsed_ms=%d server_cpu_ms=%d\n",
			handshakeCount,
			time.Since(startTime).Milliseconds(),
			(readCPUTime(server) - startCPU).Milliseconds(),
		)
		for _, stream := range streams {
			_ = stream.Close()
		}
		time.Sleep(300 * time.Millisecond)
	}
}
