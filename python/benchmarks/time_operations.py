"""Prints the median latency and the client's CPU time of each operation, for small and large inputs, on one thread."""

import argparse
import random
import statistics
import time
import timeit

from relaymem import Client, Remember

NAMESPACE = "python-benchmark"


def create_fields():
    return {"tags": ["a", "b"], "vector": [random.gauss() for _ in range(64)], "metadata": {"source": "chat"}}


def print_timing(name, call_count, operation):
    timeit.timeit(operation, number=call_count)  # warm-up
    start_cpu_s = time.process_time()
    durations_s = timeit.repeat(operation, number=1, repeat=call_count)
    cpu_s = (time.process_time() - start_cpu_s) / call_count
    print(f"{name:32} {1000 * statistics.median(durations_s):8.3f} ms {1000 * cpu_s:8.3f} ms CPU")


def time_operations(client):
    text, large_text, fields = "x" * 200, "x" * 65536, create_fields()
    changes = [Remember(f"m{index}", text, **create_fields()) for index in range(1000)]
    print_timing("remember, 200 bytes", 1000, lambda: client.remember(NAMESPACE, "m0", text, **fields))
    print_timing("remember, 64 KiB", 200, lambda: client.remember(NAMESPACE, "m0", large_text, **fields))
    print_timing("write_batch, 100 memories", 50, lambda: client.write_batch(NAMESPACE, changes[:100]))
    print_timing("write_batch, 1,000 memories", 10, lambda: client.write_batch(NAMESPACE, changes))
    print_timing("get", 2000, lambda: client.get(NAMESPACE, "m0"))
    print_timing("search, 10 of 1,000", 2000, lambda: client.search(NAMESPACE, fields["vector"]))
    print_timing("search, 1,000 of 1,000", 50, lambda: client.search(NAMESPACE, fields["vector"], k=1000))
    client.forget_all(NAMESPACE)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", help="HOST:PORT of a node's RESP port")
    with Client(parser.parse_args().address) as benchmark_client:
        time_operations(benchmark_client)
