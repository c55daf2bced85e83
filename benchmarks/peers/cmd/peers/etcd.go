package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

// newEtcdClient opens one TCP connection, to the first reachable element of addresses starting at firstIndex.
func newEtcdClient(addresses []string, firstIndex int) *clientv3.Client {
	dialReplica := func(ctx context.Context, _ string) (conn net.Conn, err error) {
		for offset := range addresses {
			conn, err = new(net.Dialer).DialContext(ctx, "tcp", addresses[(firstIndex+offset)%len(addresses)])
			if err == nil {
				break
			}
		}
		return conn, err
	}
	client, err := clientv3.New(clientv3.Config{
		Endpoints: []string{addresses[firstIndex%len(addresses)]}, Logger: zap.NewNop(),
		DialOptions: append(getDialOptions(), grpc.WithContextDialer(dialReplica)),
	})
	exitOnError(err)
	return client
}

func measureEtcd() {
	var clientAddresses, peerURLs, members []string
	for replicaIndex := range replicaCount {
		clientAddresses = append(clientAddresses, allocateAddress(replicaIndex))
		peerURLs = append(peerURLs, "http://"+allocateAddress(replicaIndex))
		members = append(members, fmt.Sprintf("replica%d=%s", replicaIndex, peerURLs[replicaIndex]))
	}
	servers := make([]*os.Process, replicaCount)
	startReplica := func(replicaIndex int) {
		name, clientURL := fmt.Sprint("replica", replicaIndex), "http://"+clientAddresses[replicaIndex]
		servers[replicaIndex] = startServer(*executable, append([]string{
			"--name", name, "--data-dir", filepath.Join(dataDirectory, name), "--logger=zap", "--log-level=error",
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURLs[replicaIndex], "--initial-advertise-peer-urls", peerURLs[replicaIndex],
			"--initial-cluster", strings.Join(members, ","), "--max-txn-ops=20000", "--pre-vote=true",
		}, strings.Fields(*serverFlags)...)...)
	}
	var statusClients []*clientv3.Client
	for replicaIndex := range replicaCount {
		startReplica(replicaIndex)
	}
	for _, address := range clientAddresses {
		statusClients = append(statusClients, newEtcdClient([]string{address}, 0))
	}
	findLeader := func() (leaderIndex int) {
		retryUntilSuccess("find etcd leader", func(ctx context.Context) error {
			leaderIndex = -1
			var appliedIndexes []uint64
			for replicaIndex, client := range statusClients {
				status, err := clientv3.RetryMaintenanceClient(client, client.ActiveConnection()).
					Status(ctx, &etcdserverpb.StatusRequest{})
				if err != nil {
					return err
				}
				if status.Leader == status.Header.MemberId {
					leaderIndex = replicaIndex
				}
				appliedIndexes = append(appliedIndexes, status.RaftAppliedIndex)
			}
			if leaderIndex < 0 || slices.Max(appliedIndexes)-slices.Min(appliedIndexes) > 500 {
				return fmt.Errorf("cluster not ready: leaderIndex=%d appliedIndexes=%v", leaderIndex, appliedIndexes)
			}
			return nil
		})
		return leaderIndex
	}
	operator := newEtcdClient(clientAddresses, findLeader())
	w := new(workload)
	w.submitOrder = func(ctx context.Context, values [][]byte) error {
		return w.submitBatches(ctx, func(ctx context.Context, start, end int) error {
			operations := make([]clientv3.Op, 0, end-start)
			for siteIndex := start; siteIndex < end; siteIndex++ {
				operations = append(
					operations,
					clientv3.OpPut("order/"+strconv.Itoa(siteIndex), string(values[siteIndex])),
				)
			}
			_, err := operator.Txn(ctx).Then(operations...).Commit()
			return err
		})
	}
	w.startReports(connectSites(func(siteIndex int) reportSender {
		ctx := context.Background()
		client := newEtcdClient(clientAddresses, siteIndex)
		lease, err := client.Grant(ctx, 30)
		exitOnError(err)
		keepAlives, err := client.KeepAlive(ctx, lease.ID)
		exitOnError(err)
		go func() {
			for range keepAlives {
			}
		}()
		responses := client.Watch(ctx, "order/"+strconv.Itoa(siteIndex), clientv3.WithCreatedNotify())
		<-responses
		go func() {
			for response := range responses {
				for _, event := range response.Events {
					w.recordReceipt(siteIndex, event.Kv.Value, time.Now())
				}
			}
		}()
		return func(report []byte) error {
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			_, err := client.Put(ctx, "report/"+strconv.Itoa(siteIndex), string(report), clientv3.WithLease(lease.ID))
			return err
		}
	}))
	w.measureOrders(servers...)
	w.measureFailovers(servers, findLeader, startReplica)
}

func getDialOptions() []grpc.DialOption {
	const flowControlWindow = 4 << 20
	return []grpc.DialOption{
		grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(flowControlWindow),
		grpc.WithStaticConnWindowSize(flowControlWindow),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay:  100 * time.Millisecond,
				Multiplier: 1.6,
				Jitter:     0.2,
				MaxDelay:   time.Second,
			},
			MinConnectTimeout: 10 * time.Second,
		}),
	}
}
