"""Keeps a guest's time of day near g0's, as NTP would. A guest starts up to a second off, which a standby refuses.

    timekeeper.py serve | follow
"""
import socket, struct, sys, time

SERVER, TOLERANCE = ("192.0.2.10", 7123), 0.03
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)


def serve():
    s.bind(SERVER)
    while True:
        asked, peer = s.recvfrom(8)
        s.sendto(asked + struct.pack("d", time.time()), peer)


def sample():
    """Returns the round trip, and how far this guest is behind."""
    s.sendto(struct.pack("d", time.time()), SERVER)
    asked, theirs = struct.unpack("dd", s.recv(16))
    now = time.time()
    return now - asked, theirs - (asked + now) / 2


def follow():
    s.settimeout(2)
    while True:
        try:
            trip, behind = min(sample() for _ in range(8))
            if abs(behind) > TOLERANCE + trip:
                time.clock_settime(time.CLOCK_REALTIME, time.time() + behind)
        except OSError:
            pass
        time.sleep(10)


{"serve": serve, "follow": follow}[sys.argv[1]]()
