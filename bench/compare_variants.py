"""Runs one short benchmark per argument, concurrently, and prints one line for each.

An argument is CPU_LIST/NODE_PROPERTIES/BENCH_OPTIONS, such as "0-7/readIndex/--rate 10000".
"""
import collections, concurrent.futures, glob, json, os, re, subprocess, sys, tempfile, time


def read_thread_ticks(pid):
    pids = [str(pid)]
    pids += subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, text=True).stdout.split()
    ticks = {}
    for process in set(pids):
        for path in glob.glob(f"/proc/{process}/task/*/stat"):
            try:
                name, fields = open(path).read().split("(", 1)[1].rsplit(")", 1)
            except OSError:
                continue
            ticks[path, re.sub(r"[-#\d ]", "", name)[:7]] = sum(map(int, fields.split()[11:13]))
    return ticks


def run_variant(index, variant):
    time.sleep(index)
    cpus, properties, options = variant.split("/")
    flags = " ".join("-Drelaymem." + (p if "=" in p else p + "=true") for p in properties.split())
    output = tempfile.TemporaryFile()
    process = subprocess.Popen(
        f"taskset -c {cpus} ./relaymem bench --workload steady --duration 6 --set warmup_seconds=10 --json {options}".split(),
        env={**os.environ, "RELAYMEM_NODE_JVM_OPTIONS": flags}, stdout=output, stderr=subprocess.PIPE, text=True)
    log, usage = "", collections.defaultdict(list)
    for line in process.stderr:
        log += line
        if "Measuring" in line:
            time.sleep(1)
            before = read_thread_ticks(process.pid)
            time.sleep(4)
            for key, ticks in read_thread_ticks(process.pid).items():
                usage[key[1]].append((ticks - before.get(key, 0)) // 4)
    process.wait()
    output.seek(0)
    try:
        report = json.load(output)
    except ValueError:
        return f"{variant}: FAILED {log[-400:]}"
    total, resources = report["total"], report["resources"]
    latencies = [f"{float(v):.2f}" for kind in ("recalls", "writes") for k, v in total[kind].items() if re.match(r"p(50|99)\D", k)]
    threads = " ".join(f"{name}:{sum(v) // len(v)}/{max(v)}" for name, v in sorted(usage.items()) if sum(v) > 15)
    return (f"{variant}: {total['goodput']}/s ms={','.join(latencies)} us={resources['target_cpu_micros_per_request']:.2f}"
            f" cores={resources['target_cores']:.2f}+{resources['generator_cores']:.2f} steal={resources['steal_percent']:.1f}"
            f" correct={report['correct']} {report['failures']} {threads}")


with concurrent.futures.ThreadPoolExecutor() as pool:
    print("\n".join(pool.map(run_variant, range(len(sys.argv)), sys.argv[1:])))
