#!/usr/bin/env python3
"""Measures three large nodes with four CPUs each under 30,000 writes/s and 30,000 recalls/s.

The steps are a handoff, a restart, the recovery of a wiped node, and a backup. See docs/internals/resources.md.
"""

import argparse
import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

LAUNCHER = str(Path(__file__).resolve().parent.parent / "relaymem")
NODE_IDS = (1, 2, 3)
NAMESPACE_COUNT = 37_500
MEAN_MEMORY_BYTES = 570
DOWNTIME_S = 10


def run_relaymem(*arguments: object, cpus: str | None = None, timeout_s: float = 400) -> None:
    prefix = ["taskset", "-c", cpus] if cpus else []
    result = subprocess.run(
        [*prefix, LAUNCHER, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_s
    )
    if result.returncode:
        raise RuntimeError(f"{arguments[:2]} exited with {result.returncode}: {result.stderr[-200:]}")


class LargeNodeRun:
    """One cluster in `directory`, and the `bench` that loads and checks it. `deadline` is a monotonic time."""

    def __init__(self, directory: Path, gigabytes: float, deadline: float) -> None:
        self.directory, self.cluster_directory = directory, directory / "cluster"
        self.gigabytes, self.deadline = gigabytes, deadline
        self.steps: list[tuple[str, int, int | None]] = []
        self.start_time = 0.0
        self.min_free_bytes = shutil.disk_usage(directory).free
        cpus = sorted(os.sched_getaffinity(0))
        share = min(4, len(cpus) // 4)
        self.node_cpus = {node: ",".join(map(str, cpus[(node - 1) * share : node * share])) for node in NODE_IDS}
        self.generator_cpus = ",".join(map(str, cpus[3 * share :]))
        self.bench: subprocess.Popen[bytes] | None = None

    def wait_until(self, description: str, condition: Callable[[], object]) -> None:
        while not condition():
            if time.monotonic() > self.deadline:
                raise TimeoutError(description)
            self.min_free_bytes = min(self.min_free_bytes, shutil.disk_usage(self.directory).free)
            time.sleep(0.1)

    def read_node(self, node_id: int) -> dict[str, Any]:
        return json.loads((self.cluster_directory / "cluster.json").read_text())["nodes"][node_id - 1]

    def read_log(self, node_id: int) -> str:
        return (self.cluster_directory / f"node{node_id}" / "node.log").read_text()

    def get_health(self, node_id: int) -> dict[str, Any] | None:
        """Returns the body of a healthy node's /health, and otherwise None."""
        connection = http.client.HTTPConnection("127.0.0.1", self.read_node(node_id)["http_port"], timeout=2)
        try:
            connection.request("GET", "/health")
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def list_followers(self) -> list[int]:
        return [node for node in NODE_IDS if not (self.get_health(node) or {}).get("accepts_writes")]

    def measure_disk(self) -> None:
        file, rates = self.directory / "disk-test", []
        for arguments in (
            ["if=/dev/zero", f"of={file}", "count=1000", "oflag=direct", "conv=fsync"],
            [f"if={file}", "of=/dev/null", "iflag=direct"],
        ):
            rates.append(
                subprocess.run(["dd", "bs=1M", *arguments], capture_output=True, text=True)
                .stderr.split(", ")[-1]
                .strip()
            )
        file.unlink()
        print(f"{self.gigabytes} GB; disk: {self.min_free_bytes / 1e9:.0f} GB free, write {rates[0]}, read {rates[1]}")

    def start_load(self, duration_s: int) -> None:
        run_relaymem(
            "cluster",
            "up",
            "--dir",
            self.cluster_directory,
            "--nodes",
            3,
            "--phase",
            "shadow",
            "--io-threads",
            4,
            "--max-memory",
            f"{int(self.gigabytes * 1100)}m",
        )
        for node in NODE_IDS:
            subprocess.run(
                ["taskset", "-acp", self.node_cpus[node], str(self.read_node(node)["pid"])], capture_output=True
            )
        workload = {
            "phase": "shadow",
            "warmup_seconds": 10,
            "duration_seconds": duration_s,
            "write_weight": 30,
            "get_weight": 12,
            "list_weight": 9,
            "search_weight": 9,
            "zipf_exponent": 0,
            "namespaces": [
                {
                    "count": NAMESPACE_COUNT,
                    "traffic_weight": 1,
                    "memories": int(self.gigabytes * 1e9 / MEAN_MEMORY_BYTES / NAMESPACE_COUNT),
                }
            ],
        }
        (self.directory / "workload.json").write_text(json.dumps(workload))
        start_time = time.monotonic()
        with (self.directory / "bench.json").open("w") as output, (self.directory / "bench.log").open("w") as log:
            self.bench = subprocess.Popen(
                [
                    "taskset",
                    "-c",
                    self.generator_cpus,
                    LAUNCHER,
                    "bench",
                    "--dir",
                    self.cluster_directory,
                    "--workload",
                    self.directory / "workload.json",
                    "--rate",
                    "60000",
                    "--threads",
                    str(min(6, self.generator_cpus.count(","))),
                    "--json",
                    "--keep-data",
                ],
                stdout=output,
                stderr=log,
            )
        self.wait_for_progress("Warming up")
        print(f"load {time.monotonic() - start_time:.0f} s")
        self.wait_for_progress("Measuring for")
        self.start_time = time.monotonic()

    def wait_for_progress(self, text: str) -> None:
        self.wait_until(
            text, lambda: text in (self.directory / "bench.log").read_text() or self.bench.poll() is not None
        )
        if self.bench.poll() is not None:
            raise RuntimeError(f"bench exited: {(self.directory / 'bench.log').read_text()[-300:]}")

    def run_step(self, name: str, action: Callable[[], None]) -> None:
        start_second = int(time.monotonic() - self.start_time)
        action()
        time.sleep(4)
        self.steps.append((name, start_second, int(time.monotonic() - self.start_time)))

    def restart_follower(self, name: str, wipes_disk: bool) -> None:
        node = self.list_followers()[-1 if wipes_disk else 0]
        process_id = self.read_node(node)["pid"]
        os.kill(process_id, signal.SIGKILL)
        time.sleep(2 if wipes_disk else DOWNTIME_S)
        if wipes_disk:
            shutil.rmtree(self.cluster_directory / f"node{node}" / "data")
        log_offset, start_time = len(self.read_log(node)), time.monotonic()
        run_relaymem(
            "cluster", "start-node", "--dir", self.cluster_directory, "--node", node, cpus=self.node_cpus[node]
        )
        try:
            self.wait_until(name, lambda: self.get_health(node))
        finally:
            log = self.read_log(node)[log_offset:]
            loads = [
                f"{int(size) / 1e9:.1f} GB in {int(ms) / 1e3:.1f} s"
                for size, ms in re.findall(r"snapshot of (\d+) bytes in (\d+) ms", log)
            ]
            download_count = log.count("DOWNLOAD_STARTED")
            print(f"{name} {time.monotonic() - start_time:.1f} s; downloads {download_count}; loads {loads}")

    def create_backup(self) -> None:
        start_time, file = time.monotonic(), self.directory / "backup"
        run_relaymem(
            "backup",
            "create",
            "--dir",
            self.cluster_directory,
            "--file",
            file,
            cpus=self.generator_cpus,
            timeout_s=self.deadline - start_time,
        )
        print(f"backup {file.stat().st_size / 1e9:.1f} GB in {time.monotonic() - start_time:.0f} s")
        file.unlink()

    def report_resources(self) -> None:
        peaks = [
            re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.read_node(node)['pid']}/status").read_text())[1]
            for node in NODE_IDS
        ]
        print(f"peak resident GB {[round(int(peak) * 1024 / 1e9, 1) for peak in peaks]}")
        print(f"least free disk {self.min_free_bytes / 1e9:.0f} GB")

    def report_latency(self) -> None:
        self.wait_until("checks", lambda: self.bench.poll() is not None)
        report = json.loads((self.directory / "bench.json").read_text())
        print("step: seconds outside/all; median, worst p99 of recalls and of writes; gap ms")
        for name, start_second, end_second in self.steps:
            seconds = [second["requests"] for second in report["timeline"][start_second:end_second]]
            if not seconds:
                continue
            recalls, writes = (
                [float((second.get(kind) or {}).get("p99_ms", "inf")) for second in seconds]
                for kind in ("recalls", "writes")
            )
            outside_count = sum(recall > 5 or write > 15 for recall, write in zip(recalls, writes, strict=True))
            figures = "; ".join(
                f"{sorted(values)[len(values) // 2]:.1f}, {max(values):.0f}" for values in (recalls, writes)
            )
            gap_ms = max((second.get("writes") or {}).get("longest_gap_ms", 1000) for second in seconds)
            print(f"{name}: {outside_count}/{len(seconds)}; {figures}; {gap_ms:.0f}")
        steal = sum(float(second["resources"]["steal_percent"]) for second in report["timeline"]) / len(
            report["timeline"]
        )
        checks = report["checks"]
        print(f"wrong {checks['wrong_count']}/{checks['answer_count']}; failures {report['failures']}")
        print(f"replicas {report['replicas']}; steal {steal:.1f}%")

    def measure_steps(self) -> None:
        self.measure_disk()
        self.start_load(duration_s=int(70 + 12 * self.gigabytes))
        self.run_step("steady", lambda: time.sleep(4))
        self.run_step(
            "handoff",
            lambda: run_relaymem("migrate", "handoff", "--dir", self.cluster_directory, cpus=self.generator_cpus),
        )
        self.run_step("restart", lambda: self.restart_follower("restart", wipes_disk=False))
        self.run_step("wipe", lambda: self.restart_follower("wipe", wipes_disk=True))
        self.run_step("backup", self.create_backup)
        self.steps.append(("rest", self.steps[-1][2], None))
        self.report_resources()
        self.report_latency()

    def stop_processes(self) -> None:
        if self.bench:
            self.bench.kill()
        for node in NODE_IDS:
            with contextlib.suppress(OSError):
                os.kill(self.read_node(node)["pid"], signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gigabytes", type=float, help="of each node; default: the most that fits, from 6 to 20")
    parser.add_argument("--directory", default="/var/tmp", help="the parent of the temporary directory")
    parser.add_argument("--timeout-s", type=int, default=1_800)
    options = parser.parse_args()
    os.environ["RELAYMEM_NODE_JVM_OPTIONS"] = "-XX:ActiveProcessorCount=4 " + os.environ.get(
        "RELAYMEM_NODE_JVM_OPTIONS", ""
    )
    os.environ.setdefault("RELAYMEM_GENERATOR_HEAP_SIZE", "6g")
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        # Three nodes with their deltas and WALs, a rewritten snapshot, and the backup.
        gigabytes = options.gigabytes or max(6, min(20, int((shutil.disk_usage(directory).free / 1e9 - 20) / 5.5)))
        run = LargeNodeRun(Path(directory), gigabytes, time.monotonic() + options.timeout_s)
        try:
            run.measure_steps()
        finally:
            run.stop_processes()


if __name__ == "__main__":
    main()
