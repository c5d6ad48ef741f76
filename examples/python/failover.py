"""A client that outlives its node: each fee is charged exactly once, whichever nodes fail meanwhile.

    pip install redis; python3 failover.py COUNT URL URL...

A URL is redis://HOST:PORT, or with TLS and a password: rediss://app:PASSWORD@HOST:PORT?ssl_ca_certs=ca.pem
"""

import sys
import time
import uuid

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry


class Failover:
    """Any node runs any command. So this keeps to one until it fails, and then goes on to the next."""

    def __init__(self, urls, timeout=2.0, patience=60.0):
        # The library's own retries would ask the same dead node again. A paused node shows only by its silence.
        options = dict(socket_timeout=timeout, socket_connect_timeout=timeout, retry=Retry(NoBackoff(), 0))
        self.nodes = [redis.Redis.from_url(url, **options) for url in urls]
        self.current = 0
        # Far less than the ten minutes for which the cluster remembers a token.
        self.patience = patience

    def once(self, *command):
        # A node that fails may have applied the command. With the same token, the next one returns that reply.
        token, deadline = uuid.uuid4().hex, time.monotonic() + self.patience
        while True:
            try:
                return self.nodes[self.current].execute_command("ONCE", token, *command)
            except redis.RedisError as error:
                if not another_node_may_help(error) or time.monotonic() > deadline:
                    raise
                self.current = (self.current + 1) % len(self.nodes)
                print(f"trying node {self.current}, after {error!r}", flush=True)
                time.sleep(0.05)


def another_node_may_help(error):
    if isinstance(error, redis.AuthenticationError):
        return False
    passing = (redis.ConnectionError, redis.TimeoutError, redis.exceptions.TryAgainError)
    return isinstance(error, passing) or str(error).startswith(("TRYAGAIN", "UNKNOWN"))


if __name__ == "__main__":
    count, harbor = int(sys.argv[1]), Failover(sys.argv[2:])
    account = f"fees:{uuid.uuid4().hex}"
    for charged in range(1, count + 1):
        total = harbor.once("INCR", account)
        assert total == charged, f"{total} fees were charged, and not {charged}"
        print(f"charged {total} through node {harbor.current}", flush=True)
