package main

import (
	"crypto/tls"
	"encoding/binary"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"peers/internal/wire"
)

// bareServer is the unreplicated lower bound: one fsync, then one frame per site.
type bareServer struct {
	sites        []atomic.Pointer[wire.Stream]
	orderLog     *os.File
	reportMutex  sync.Mutex
	reportBuffer []byte
}

func writeAndSync(file *os.File, data []byte) {
	_, err := file.Write(data)
	exitOnError(err)
	exitOnError(file.Sync())
}

func (s *bareServer) serveStream(stream wire.Stream) {
	defer stream.Close()
	registration, err := stream.ReceiveFrame()
	if err != nil || len(registration) != 4 || stream.SendFrame(nil) != nil {
		return
	}
	siteIndex := int(binary.BigEndian.Uint32(registration))
	if siteIndex < len(s.sites) {
		s.sites[siteIndex].Store(&stream)
	}
	for {
		payload, err := stream.ReceiveFrame()
		if err != nil {
			return
		}
		if siteIndex != wire.OperatorIndex {
			s.reportMutex.Lock()
			s.reportBuffer = append(s.reportBuffer, payload...)
			s.reportMutex.Unlock()
			continue
		}
		if len(payload) != len(s.sites)*wire.ValueSize {
			return
		}
		writeAndSync(s.orderLog, payload)
		s.sendValues(payload)
		if stream.SendFrame(nil) != nil {
			return
		}
	}
}

func (s *bareServer) sendValues(values []byte) {
	var group sync.WaitGroup
	for workerIndex := range *workerCount {
		group.Go(func() {
			for siteIndex := workerIndex; siteIndex < len(s.sites); siteIndex += *workerCount {
				if stream := s.sites[siteIndex].Load(); stream != nil {
					// The load generator counts a failed send as a missing receipt.
					_ = (*stream).SendFrame(values[siteIndex*wire.ValueSize:][:wire.ValueSize])
				}
			}
		})
	}
	group.Wait()
}

func runBareServer(directory string) {
	config, err := wire.LoadTLSConfig(directory, "server")
	exitOnError(err)
	server := &bareServer{sites: make([]atomic.Pointer[wire.Stream], *siteCount)}
	server.orderLog, err = os.Create(filepath.Join(directory, "orders.log"))
	exitOnError(err)
	reportLog, err := os.Create(filepath.Join(directory, "reports.log"))
	exitOnError(err)
	go func() {
		var batch []byte
		for range time.Tick(100 * time.Millisecond) {
			server.reportMutex.Lock()
			batch, server.reportBuffer = server.reportBuffer, batch[:0]
			server.reportMutex.Unlock()
			if len(batch) > 0 {
				writeAndSync(reportLog, batch)
			}
		}
	}()
	listener, err := net.Listen("tcp", *listenAddress)
	exitOnError(err)
	for {
		conn, err := listener.Accept()
		exitOnError(err)
		go server.serveStream(&wire.Conn{Conn: tls.Server(conn, config)})
	}
}
