# This is a process for tests to take snapshots of. It runs each line of its input as Python, and answers with a line.
import ctypes, fcntl, mmap, os, resource, select, signal, socket, struct, sys, threading, time
from socket import *

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = ctypes.c_long
kept = []


def call(number, *arguments):
    """Makes a system call, and raises its error."""
    result = libc.syscall(number, *(ctypes.c_long(a) if isinstance(a, int) else a for a in arguments))
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def prctl(*arguments):
    return call(157, *(arguments + (0,) * 4)[:5])


def area(pages=4):
    """Maps private memory between two holes, at the same address in every process."""
    return call(9, 0x10000000, pages * 4096, 3, 0x100022, -1, 0)


def poll_for_good(ring, fd):
    """Submits a multishot poll for reading to a new io_uring of one entry."""
    probe = ctypes.create_string_buffer(120)
    os.close(call(425, 1, probe))
    (tail,) = struct.unpack_from("I", probe, 44)
    queues, requests = (call(9, 0, 4096, 3, 1, ring, offset) for offset in (0, 0x10000000))
    ctypes.memmove(requests, struct.pack("BBHiQQII", 6, 0, 0, fd, 0, 0, 1, select.POLLIN), 32)
    ctypes.c_uint.from_address(queues + tail).value = 1
    call(426, ring, 1, 0, 0, 0, 0)


def program(*instructions):
    """Returns a struct sock_fprog."""
    kept.append(ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions)))
    return struct.pack("HP", len(instructions), ctypes.addressof(kept[-1]))


def connection(family=AF_INET6):
    """Returns a listener, a client and the client's other end."""
    host = "::1" if family == AF_INET6 else "127.0.0.1"
    listener = create_server((host, 7000), family=family)
    client = socket(family)
    client.bind((host, 7001))
    client.connect((host, 7000))
    return listener, client, listener.accept()[0]


def swap(a, b):
    """Exchanges two descriptors."""
    spare = os.dup(a)
    os.dup2(b, a, False)
    os.dup2(spare, b, False)
    os.close(spare)


def thread(statement=""):
    """Starts a thread that runs a statement, and then waits for ever."""
    done = threading.Event()
    threading.Thread(target=lambda: (exec(statement, globals()), done.set(), threading.Event().wait()), daemon=True).start()
    done.wait()


with socket() as control:  # The network namespace is new, so its loopback device is down.
    fcntl.ioctl(control, 0x8914, struct.pack("16sH22x", b"lo", 1))
for line in sys.stdin:
    try:
        exec(line)
        print("done", flush=True)
    except Exception as error:
        print(repr(error), flush=True)
