package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

const natsConfigTemplate = `server_name: replica%d
listen: %q
jetstream { store_dir: %q, sync_interval: always, max_file_store: 4GB }
cluster { name: peers, listen: %q, routes: [%s], no_advertise: true }
`

// connectNATS connects to the first reachable element of addresses starting at firstIndex.
func connectNATS(addresses []string, firstIndex int, options ...nats.Option) (conn *nats.Conn) {
	var urls []string
	for offset := range addresses {
		urls = append(urls, "nats://"+addresses[(firstIndex+offset)%len(addresses)])
	}
	options = append(options, nats.DontRandomize(), nats.ReconnectWait(100*time.Millisecond))
	retryUntilSuccess("connect to NATS", func(context.Context) (err error) {
		conn, err = nats.Connect(strings.Join(urls, ","), options...)
		return err
	})
	return conn
}

// publishWithAck publishes message and waits for a JetStream acknowledgement with a stream sequence.
func publishWithAck(ctx context.Context, conn *nats.Conn, message *nats.Msg) error {
	response, err := conn.RequestMsgWithContext(ctx, message)
	if err != nil {
		return err
	}
	var ack struct {
		Error    *jetstream.APIError `json:"error"`
		Sequence uint64              `json:"seq"`
	}
	if json.Unmarshal(response.Data, &ack) != nil || ack.Error != nil || ack.Sequence == 0 {
		return fmt.Errorf("publish to subject %s failed: response %q", message.Subject, response.Data)
	}
	return nil
}

func measureNATS() {
	var clientAddresses, routeAddresses, routes []string
	for replicaIndex := range replicaCount {
		clientAddresses = append(clientAddresses, allocateAddress(replicaIndex))
		routeAddresses = append(routeAddresses, allocateAddress(replicaIndex))
		routes = append(routes, strconv.Quote("nats://"+getDialAddress(replicaLinkHost, routeAddresses[replicaIndex])))
	}
	servers := make([]*os.Process, replicaCount)
	startReplica := func(replicaIndex int) {
		storeDirectory := filepath.Join(dataDirectory, fmt.Sprint("replica", replicaIndex))
		config := fmt.Sprintf(
			natsConfigTemplate,
			replicaIndex,
			clientAddresses[replicaIndex],
			storeDirectory,
			routeAddresses[replicaIndex],
			strings.Join(routes, ","),
		)
		exitOnError(os.WriteFile(storeDirectory+".conf", []byte(config), 0o600))
		servers[replicaIndex] = startServer(*executable, "-c", storeDirectory+".conf")
	}
	for replicaIndex := range replicaCount {
		startReplica(replicaIndex)
	}
	manager, err := jetstream.New(connectNATS(clientAddresses, 0))
	exitOnError(err)
	streamConfigs := []jetstream.StreamConfig{
		{Name: "REPORTS", Subjects: []string{"report.*"}, Replicas: replicaCount},
		{
			Name:               "ORDERS",
			Subjects:           []string{"order.*"},
			Replicas:           replicaCount,
			AllowDirect:        true,
			AllowAtomicPublish: *batchSize > 1,
			RePublish:          &jetstream.RePublish{Source: "order.*", Destination: "site.{{wildcard(1)}}"},
		},
	}
	for _, config := range streamConfigs {
		retryUntilSuccess("create stream "+config.Name, func(ctx context.Context) error {
			_, err := manager.CreateStream(ctx, config)
			return err
		})
	}
	// findLeader checks the replicas of both streams and returns the leader of ORDERS.
	findLeader := func() (leaderIndex int) {
		for _, config := range streamConfigs {
			retryUntilSuccess("find leader of stream "+config.Name, func(ctx context.Context) error {
				stream, err := manager.Stream(ctx, config.Name)
				if err != nil {
					return err
				}
				cluster := stream.CachedInfo().Cluster
				for _, replica := range cluster.Replicas {
					if replica.Offline || replica.Active > 2*time.Second || replica.Lag > 500 {
						return fmt.Errorf("replica not ready: %+v", *replica)
					}
				}
				_, err = fmt.Sscanf(cluster.Leader, "replica%d", &leaderIndex)
				return err
			})
		}
		return leaderIndex
	}
	operator := connectNATS(clientAddresses, findLeader())
	var lastBatchID atomic.Int64
	w := new(workload)
	w.submitOrder = func(ctx context.Context, values [][]byte) error {
		return w.submitBatches(ctx, func(ctx context.Context, start, end int) (err error) {
			batchID := strconv.FormatInt(lastBatchID.Add(1), 10)
			for siteIndex := start; siteIndex < end && err == nil; siteIndex++ {
				message := &nats.Msg{Subject: "order." + strconv.Itoa(siteIndex), Data: values[siteIndex]}
				isLast := siteIndex == end-1
				if *batchSize > 1 {
					message.Header = nats.Header{
						"Nats-Batch-Id":       {batchID},
						"Nats-Batch-Sequence": {strconv.Itoa(siteIndex - start + 1)},
					}
					if isLast {
						message.Header.Set("Nats-Batch-Commit", "1")
					}
				}
				if isLast {
					err = publishWithAck(ctx, operator, message)
				} else {
					err = operator.PublishMsg(message)
				}
			}
			return err
		})
	}
	w.startReports(connectSites(func(siteIndex int) reportSender {
		suffix := strconv.Itoa(siteIndex)
		var addresses []string
		for _, address := range clientAddresses {
			addresses = append(addresses, getSiteDialAddress(siteIndex, address))
		}
		// Republish is at-most-once, so a site reads its last stored value after a reconnect.
		conn := connectNATS(addresses, siteIndex, nats.ReconnectHandler(func(conn *nats.Conn) {
			for range 20 {
				response, err := conn.Request("$JS.API.DIRECT.GET.ORDERS.order."+suffix, nil, time.Second)
				if err == nil && len(response.Data) > 0 {
					w.recordReceipt(siteIndex, response.Data, time.Now())
					return
				}
				time.Sleep(250 * time.Millisecond)
			}
		}))
		_, err := conn.Subscribe(
			"site."+suffix,
			func(message *nats.Msg) { w.recordReceipt(siteIndex, message.Data, time.Now()) },
		)
		exitOnError(err)
		exitOnError(conn.Flush())
		return func(report []byte) error {
			ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
			defer cancel()
			return publishWithAck(ctx, conn, &nats.Msg{Subject: "report." + suffix, Data: report})
		}
	}))
	w.measureOrders(servers...)
	w.measureFailovers(servers, findLeader, startReplica)
}
