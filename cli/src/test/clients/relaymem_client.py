"""Executes the two commands of ClientWorkload with the Python client."""

import sys

from line_protocol import serve_commands

import relaymem

client = relaymem.Client(f"{sys.argv[1]}:{sys.argv[2]}")


def execute_command(*arguments):
    match arguments:
        case "MEM.REMEMBER", namespace, memory_id, "REQID", request_id, "TEXT", text, "IFVERSION", "0":
            result = client.remember(namespace, memory_id, text, if_version=0, request_id=request_id)
            return [result.epoch, result.index, result.count]
        case "MEM.GET", namespace, memory_id:
            memory = client.get(namespace, memory_id)
            return [None, None, [[memory.id, memory.version, memory.text]] if memory else []]
    raise ValueError(f"unsupported command {arguments}")


serve_commands(execute_command, relaymem.RequestError)
