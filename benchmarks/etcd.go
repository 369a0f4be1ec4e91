package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"perch.example/perch/addr"
)

// etcdSystem runs etcd's own program. It is called through its gRPC stubs, which spares it the cost of
// its client library, and writes go straight to the leader. A key has 9 bytes, and a value 8.
type etcdSystem struct {
	options
	lab     *lab
	eachKey bool // hosts watch each peer, and not the whole table
	members []string
	leader  string
	store   etcdWriter
	lastID  atomic.Uint64
}

const (
	tableStart, tableEnd = "t", "u"
	// Larger transactions load no faster.
	loadBatch = 1000
)

func etcdKey(id addr.ID) []byte { return binary.BigEndian.AppendUint64([]byte(tableStart), uint64(id)) }

func etcdEntry(key, value []byte) (addr.ID, addr.Locator) {
	return addr.ID(binary.BigEndian.Uint64(key[len(tableStart):])), addr.Locator(binary.BigEndian.Uint64(value))
}

func put(id addr.ID, at addr.Locator) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: etcdKey(id), Value: binary.BigEndian.AppendUint64(nil, uint64(at))}}}
}

// unchanged compares a key's last revision, which is zero if it does not exist.
func unchanged(id addr.ID, revision uint64) *pb.Compare {
	return &pb.Compare{Key: etcdKey(id), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: int64(revision)}}
}

func (e *etcdSystem) start(ctx context.Context) error {
	l := e.lab
	var addresses []netip.Addr
	var peers, initial []string
	for i := range e.Replicas {
		at := l.net.server(i).AddrPort()
		addresses, e.members = append(addresses, at.Addr()), append(e.members, at.String())
		peers = append(peers, "https://"+netip.AddrPortFrom(at.Addr(), at.Port()+1).String())
		initial = append(initial, fmt.Sprintf("m%d=%s", i, peers[i]))
	}
	pem, key := l.path(certificateFile), l.path(keyFile)
	if err := writeCertificate(l.dir, addresses); err != nil {
		return err
	}
	for i, member := range e.members {
		_, err := l.launch(replicaRole, l.command("etcd", "--name", fmt.Sprint("m", i), "--data-dir", l.path("data-", i),
			"--initial-cluster", strings.Join(initial, ","), "--listen-peer-urls", peers[i], "--initial-advertise-peer-urls", peers[i],
			"--listen-client-urls", "https://"+member, "--advertise-client-urls", "https://"+member,
			// With HTTP on a port of its own, gRPC is served by its own faster transport.
			"--listen-client-http-urls", "https://"+netip.AddrPortFrom(addresses[i], l.net.Port+2).String(),
			"--cert-file", pem, "--key-file", key, "--trusted-ca-file", pem, "--client-cert-auth",
			"--peer-cert-file", pem, "--peer-key-file", key, "--peer-trusted-ca-file", pem, "--peer-client-cert-auth",
			"--max-txn-ops", "10000", "--quota-backend-bytes", fmt.Sprint(8<<30), "--log-level", "error"))
		if err != nil {
			return err
		}
	}
	if err := await(ctx, 50*time.Millisecond, e.findLeader); err != nil {
		return err
	}
	e.lastID.Store(uint64(e.tasks()))
	var err error
	e.store, err = e.newWriter(ctx)
	return err
}

func (e *etcdSystem) findLeader(ctx context.Context) error {
	e.leader = ""
	for _, member := range e.members {
		conn, err := dialEtcd(e.lab.dir, member)
		if err != nil {
			return err
		}
		s, err := pb.NewMaintenanceClient(conn).Status(ctx, &pb.StatusRequest{})
		if err = errors.Join(err, conn.Close()); err != nil {
			return err
		}
		if s.Leader == s.Header.MemberId {
			e.leader = member
		}
	}
	if e.leader == "" {
		return errors.New("no member leads")
	}
	return nil
}

func (e *etcdSystem) load(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(64)
	for first := 1; first <= e.tasks(); first += loadBatch {
		g.Go(func() error {
			var txn pb.TxnRequest
			for id := addr.ID(first); id <= addr.ID(min(first+loadBatch-1, e.tasks())); id++ {
				txn.Success = append(txn.Success, put(id, e.lab.net.host(e.home(id))))
			}
			_, err := e.store.commit(ctx, &txn)
			return err
		})
	}
	return g.Wait()
}

func (e *etcdSystem) attach(ctx context.Context) error {
	if err := e.lab.startWorkers(ctx, e.workload); err != nil {
		return err
	}
	if _, err := e.lab.tell(ctx, "Expect", 0); err != nil {
		return err
	}
	_, err := e.lab.tell(ctx, "Watch", WatchOrder{e.members, e.eachKey})
	if errors.Is(err, context.DeadlineExceeded) {
		n, _ := e.lab.tell(context.WithoutCancel(ctx), "CountWatches", 0)
		return fmt.Errorf("%d watches are open: %w", n, err)
	}
	return err
}

// change only writes the new locators. Nothing is moved.
func (e *etcdSystem) change(ctx context.Context, burst []change) ([]uint64, error) {
	var txn pb.TxnRequest
	for _, c := range burst {
		txn.Success = append(txn.Success, put(c.ID, e.lab.net.host(c.To)))
	}
	revision, err := e.store.commit(ctx, &txn)
	return slices.Repeat([]uint64{revision}, len(burst)), err
}

// list is one call: etcd counts the whole rest of the range for each page.
func (e *etcdSystem) list(ctx context.Context, each func(addr.ID, addr.Locator)) (int, error) {
	all, err := e.store.kv.Range(ctx, &pb.RangeRequest{Key: []byte(tableStart), RangeEnd: []byte(tableEnd)})
	for _, kv := range all.GetKvs() {
		if each != nil {
			each(etcdEntry(kv.Key, kv.Value))
		}
	}
	return len(all.GetKvs()), err
}

func (e *etcdSystem) close() {
	if e.store.conn != nil {
		e.store.close()
	}
}

type etcdWriter struct {
	system *etcdSystem
	conn   *grpc.ClientConn
	kv     pb.KVClient
}

func (e *etcdSystem) connect(ctx context.Context) (writer, error) { return e.newWriter(ctx) }

func (e *etcdSystem) newWriter(ctx context.Context) (etcdWriter, error) {
	conn, err := dialEtcd(e.lab.dir, e.leader)
	if err != nil {
		return etcdWriter{}, err
	}
	w := etcdWriter{e, conn, pb.NewKVClient(conn)}
	if _, err := w.kv.Range(ctx, &pb.RangeRequest{Key: etcdKey(0)}); err != nil {
		return etcdWriter{}, errors.Join(err, conn.Close())
	}
	return w, nil
}

func (w etcdWriter) commit(ctx context.Context, txn *pb.TxnRequest) (revision uint64, err error) {
	answer, err := w.kv.Txn(ctx, txn)
	if err == nil && !answer.Succeeded {
		err = errors.New("a comparison failed")
	}
	return uint64(answer.GetHeader().GetRevision()), err
}

func (w etcdWriter) create(ctx context.Context, n int) (b batch, err error) {
	b = batch{first: addr.ID(w.system.lastID.Add(uint64(n))) - addr.ID(n) + 1, count: n}
	var txn pb.TxnRequest
	for id := b.first; id < b.first+addr.ID(n); id++ {
		txn.Compare, txn.Success = append(txn.Compare, unchanged(id, 0)), append(txn.Success, put(id, w.system.lab.net.host(0)))
	}
	b.version, err = w.commit(ctx, &txn)
	return b, err
}

func (w etcdWriter) remove(ctx context.Context, b batch) error {
	var txn pb.TxnRequest
	for id := b.first; id < b.first+addr.ID(b.count); id++ {
		txn.Compare = append(txn.Compare, unchanged(id, b.version))
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: etcdKey(id)}}})
	}
	_, err := w.commit(ctx, &txn)
	return err
}

func (w etcdWriter) close() { _ = w.conn.Close() }
