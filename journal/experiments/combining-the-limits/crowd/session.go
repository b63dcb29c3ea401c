// One session, with the stock Java client's timings. It keeps a short story of its connections.
package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

const (
	opCreate, opDelete, opExists, opGet, opSet, opChildren = 1, 2, 3, 4, 5, 8
	opPing, opMulti, opList, opList2, opAddWatch, opClose  = 11, 14, 101, 105, 106, -11
	errLoss, errNoNode, errExists                          = -4, -101, -110
	onData, onExists, onChildren, onAll, onTree            = 0, 1, 2, 3, 4
	noWatch                                                = -1
)

var be = binary.BigEndian

type buf []byte

func (b buf) i(v int) buf    { return be.AppendUint32(b, uint32(v)) }
func (b buf) l(v int64) buf  { return be.AppendUint64(b, uint64(v)) }
func (b buf) s(v string) buf { return append(b.i(len(v)), v...) }
func (b buf) flag(v bool) buf {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}
func intAt(b []byte, at int) int { return int(int32(be.Uint32(b[at:]))) }
func textAt(b []byte, at int) string {
	return string(b[at+4 : at+4+intAt(b, at)])
}

type request struct {
	op, watch int
	path      string
	body      buf
}

func create(path, data string, flags int) request {
	return request{opCreate, noWatch, path, buf{}.s(path).s(data).i(1).i(31).s("world").s("anyone").i(flags)}
}
func remove(path string) request { return request{opDelete, noWatch, path, buf{}.s(path).i(-1)} }
func set(path, data string) request {
	return request{opSet, noWatch, path, make(buf, 0, len(path)+len(data)+12).s(path).s(data).i(-1)}
}
func read(op int, path string, watch int) request {
	return request{op, watch, path, buf{}.s(path).flag(watch != noWatch)}
}
func addWatch(path string, kind int) request {
	return request{opAddWatch, kind, path, buf{}.s(path).i(kind - onAll)}
}
func multi(steps ...request) request {
	var b buf
	for _, r := range steps {
		b = append(b.i(r.op).flag(false).i(-1), r.body...)
	}
	return request{opMulti, noWatch, "", b.i(-1).flag(true).i(-1)}
}

type call struct {
	request
	xid  int
	then func(err int, body []byte)
}
type watch struct {
	kind int
	path string
}
type session struct {
	g                          *group
	no                         int
	servers                    []string
	mu                         sync.Mutex
	id, zxid                   int64
	password                   string
	xid, jobs                  int
	calls                      []*call
	watches                    map[watch]bool
	conn                       net.Conn // nil unless the handshake has been answered
	out                        buf
	wake                       chan bool
	over, dead                 bool
	heard, sent, got           time.Time // got: the last reply to a call
	at                         string
	story                      []string
	audit                      audit
	listens                    bool
	conns, newestConn, repeats int
}

func (s *session) note(format string, a ...any) {
	if s.story = append(s.story, fmt.Sprintf("%.2f ", since(time.Now()))+fmt.Sprintf(format, a...)); len(s.story) > 14 {
		s.story = s.story[1:]
	}
}

func (s *session) frame(xid, op int, body buf) {
	s.out = append(s.out.i(8+len(body)).i(xid).i(op), body...)
	s.sent = time.Now()
	select {
	case s.wake <- true:
	default:
	}
}

// Sends the request now, or behind the next handshake.
func (s *session) ask(r request, then func(int, []byte)) {
	s.mu.Lock()
	if s.over {
		s.mu.Unlock()
		then(errLoss, nil)
		return
	}
	s.xid++
	s.calls = append(s.calls, &call{r, s.xid, then})
	if s.conn != nil {
		s.frame(s.xid, r.op, r.body)
	}
	s.mu.Unlock()
}

func (s *session) insist(r request, then func(int, []byte)) {
	s.ask(r, func(err int, b []byte) {
		if err == errLoss && !s.over {
			s.insist(r, then)
		} else {
			then(err, b)
		}
	})
}

// Sends them all at once, and waits for the last answer.
func (s *session) all(rs ...request) (failed int) {
	done := make(chan int, len(rs))
	for _, r := range rs {
		s.insist(r, func(err int, _ []byte) { done <- err })
	}
	for range rs {
		if err := <-done; err != 0 && err != errExists && err != errNoNode {
			failed++
		}
	}
	return
}

func (s *session) run() {
	for i, failed := 0, 0; !s.over; i++ {
		if i > 0 {
			time.Sleep(time.Duration(100+rand.Intn(1000)) * time.Millisecond)
			if failed > 0 && failed%len(s.servers) == 0 || len(s.servers) == 1 {
				time.Sleep(time.Second)
			}
		}
		if s.dead {
			return
		}
		if failed++; s.connect(s.servers[i%len(s.servers)]) {
			failed = 0
		}
		if s.dead {
			return
		}
		if s.g.options["givesup"] != "" && !s.over && s.id != 0 && time.Since(s.heard) > s.g.timeout*4/3 {
			s.lose("GAVEUP")
		}
		s.mu.Lock()
		lost := s.calls
		s.calls = nil
		s.mu.Unlock()
		for _, c := range lost {
			c.then(errLoss, nil)
		}
	}
}

func (s *session) lose(how string) {
	s.over = true
	s.g.add(strings.ToLower(how), 1)
	say("%s %s %.2f %d 0x%x | %s", how, s.g.name, since(time.Now()), s.no, s.id, strings.Join(s.story, " | "))
}

func readFrame(in *bufio.Reader, into []byte) ([]byte, error) {
	head, err := in.Peek(4)
	if err != nil {
		return into, err
	}
	n := intAt(head, 0)
	in.Discard(4)
	if n > cap(into) {
		into = make([]byte, n)
	}
	_, err = io.ReadFull(in, into[:n])
	return into[:n], err
}

func tcpState(c *net.TCPConn) string {
	var info syscall.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	if raw, err := c.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			syscall.Syscall6(syscall.SYS_GETSOCKOPT, fd, syscall.SOL_TCP, syscall.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		})
	}
	return fmt.Sprintf("unacked=%d backoff=%d rto=%.1f", info.Unacked, info.Backoff, float64(info.Rto)/1e6)
}

func hasUnread(c *net.TCPConn) bool {
	var bytes int32
	if raw, err := c.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			syscall.Syscall(syscall.SYS_IOCTL, fd, syscall.TIOCINQ, uintptr(unsafe.Pointer(&bytes)))
		})
	}
	return bytes > 0
}

// Closes without TLS's farewell, which could block.
type secured struct {
	net.Conn
	plain net.Conn
}

func (c secured) Close() error { return c.plain.Close() }
func tlsConfig() *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true}
}

func short(err error) string { w := strings.Split(err.Error(), ": "); return w[len(w)-1] }

func (s *session) connect(server string) bool {
	began := time.Now()
	deadline := began.Add(s.g.timeout / time.Duration(len(s.servers)))
	plain, err := (&net.Dialer{Deadline: deadline, LocalAddr: s.g.source(s.no), KeepAlive: -1}).Dial("tcp", server)
	if err != nil {
		s.note("no TCP to %s in %.2f: %s", server, time.Since(began).Seconds(), short(err))
		return false
	}
	raw, c, dialed := plain.(*net.TCPConn), plain, time.Since(began)
	c.SetDeadline(deadline)
	if s.g.options["tls"] != "" {
		c = secured{tls.Client(plain, tlsConfig()), plain}
	}
	hello := buf{}.i(0).l(s.zxid).i(int(s.g.timeout.Milliseconds())).l(s.id).s(s.password).flag(false)
	c.Write(append(buf{}.i(len(hello)), hello...))
	c.SetReadDeadline(deadline)
	in := bufio.NewReaderSize(c, 2048)
	b, err := readFrame(in, nil)
	took := fmt.Sprintf("%s in %.2f (TCP %.2f)", server, time.Since(began).Seconds(), dialed.Seconds())
	if err != nil {
		s.note("no welcome from %s: %s %s", took, short(err), tcpState(raw))
		s.g.add("unwelcomed", 1)
		c.Close()
		return false
	}
	if intAt(b, 4) <= 0 {
		s.note("told expired by %s", took)
		s.lose("EXPIRED")
		c.Close()
		return false
	}
	s.note("welcomed by %s", took)
	c.SetWriteDeadline(time.Time{})
	s.conns, s.audit.floor = s.conns+1, s.zxid
	s.mu.Lock()
	s.id, s.password, s.at = int64(be.Uint64(b[8:])), textAt(b, 16), server
	s.conn, s.out, s.wake, s.heard, s.sent = c, nil, make(chan bool, 1), time.Now(), time.Now()
	s.listWatches()
	for _, waiting := range s.calls {
		s.frame(waiting.xid, waiting.op, waiting.body)
	}
	go s.send(c, s.wake)
	s.mu.Unlock()
	s.g.connected.Add(1)
	frames := 0
	for armed := (time.Time{}); !s.dead && !s.over; {
		if s.heard.Sub(armed) > 20*time.Millisecond {
			armed = s.heard
			c.SetReadDeadline(armed.Add(s.g.timeout * 2 / 3))
		}
		if _, err = in.Peek(4); os.IsTimeout(err) && hasUnread(raw) {
			s.g.add("late", 1) // This program was slow, and not the server.
			s.heard = time.Now()
			continue
		} else if err != nil {
			break
		}
		if b, err = readFrame(in, b); err != nil || s.dead {
			break
		}
		frames++
		s.heard = time.Now()
		s.take(b)
	}
	s.g.connected.Add(-1)
	s.mu.Lock()
	s.conn = nil
	close(s.wake)
	s.wake = nil
	if err != nil && !s.dead && !s.over {
		s.note("lost: %s; %d frames, heard %.2f, replied %.2f, sent %.2f, %d calls, %s", short(err), frames, since(s.heard), since(s.got), since(s.sent), len(s.calls), tcpState(raw))
		if strings.Contains(err.Error(), "timeout") {
			s.g.add("left", 1)
		} else {
			s.g.add("hungup", 1)
		}
		if *verbose {
			say("LOST %s %d %s", s.g.name, s.no, s.story[len(s.story)-1])
		}
	}
	s.mu.Unlock()
	if s.dead {
		keepOpen(raw)
	} else {
		c.Close()
	}
	return true
}

func (s *session) listWatches() {
	var lists [5][]string
	size := 0
	flush := func() {
		op, kinds := opList, 3
		if len(lists[onAll])+len(lists[onTree]) > 0 {
			op, kinds = opList2, 5
		}
		b := buf{}.l(s.zxid)
		for _, list := range lists[:kinds] {
			b = b.i(len(list))
			for _, path := range list {
				b = b.s(path)
			}
		}
		s.frame(-8, op, b)
		lists, size = [5][]string{}, 0
	}
	for w := range s.watches {
		lists[w.kind] = append(lists[w.kind], w.path)
		if size += len(w.path); size >= 128<<10 {
			flush()
		}
	}
	if size > 0 {
		flush()
	}
}

func (s *session) send(c net.Conn, wake chan bool) {
	gap := s.g.timeout / 3
	if gap > 10*time.Second {
		gap = 10 * time.Second
	}
	timer := time.NewTimer(gap)
	defer timer.Stop()
	var out buf
	for open := true; open && !s.dead; {
		select {
		case _, open = <-wake:
			s.mu.Lock()
		case <-timer.C:
			s.mu.Lock()
			if s.conn == c && time.Since(s.sent) >= gap {
				s.frame(-2, opPing, nil)
			}
			timer.Reset(gap - time.Since(s.sent))
		}
		if s.conn != c {
			s.mu.Unlock()
			return
		}
		out, s.out = s.out, out[:0]
		s.mu.Unlock()
		if len(out) > 0 && !s.dead {
			c.Write(out)
		}
	}
}

func (s *session) take(b []byte) {
	xid, zxid, err := intAt(b, 0), int64(be.Uint64(b[4:])), intAt(b, 12)
	switch xid {
	case -2:
	case -8:
		if zxid > s.zxid {
			s.zxid = zxid
		}
	case -1:
		if s.checkEvent(b[28:], zxid); s.listens && len(s.watches) <= 1 && s.g.options["fetch"] == "" && s.g.options["slow"] == "" {
			s.g.events.Add(1)
			return
		}
		kind, path := intAt(b, 16), textAt(b, 24)
		var fired []int
		s.mu.Lock()
		for _, k := range [][]int{nil, {onData, onExists}, {onData, onExists, onChildren}, {onData, onExists}, {onChildren}}[kind] {
			if s.watches[watch{k, path}] {
				delete(s.watches, watch{k, path})
				fired = append(fired, k)
			}
		}
		s.mu.Unlock()
		s.g.events.Add(1)
		s.checkOneShot(path, zxid, len(fired))
		s.g.onEvent(s, kind, path, fired, zxid)
	default:
		s.mu.Lock()
		if len(s.calls) == 0 || s.calls[0].xid != xid || zxid < s.zxid || zxid < s.audit.floor {
			s.wrong("reply %d (%d) with zxid %x after %x and %x", xid, err, zxid, s.zxid, s.audit.floor)
		}
		if len(s.calls) == 0 || s.calls[0].xid != xid {
			s.mu.Unlock()
			return
		}
		c := s.calls[0]
		s.audit.floor = zxid
		s.calls[0], s.calls, s.zxid, s.got = nil, s.calls[1:], zxid, s.heard
		if c.watch != noWatch && err == 0 {
			s.watches[watch{c.watch, c.path}] = true
		} else if c.watch != noWatch && err == errNoNode && c.op == opExists {
			s.watches[watch{onExists, c.path}] = true
		}
		s.over = s.over || c.op == opClose
		s.mu.Unlock()
		c.then(err, b[16:])
	}
}
